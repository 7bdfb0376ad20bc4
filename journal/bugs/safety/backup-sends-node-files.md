# safety/backup-sends-node-files

**Showed.** A backup's settings could make a worker send one of its files to an address of the client's choice. tools/backup-reads-node-files has the
same cause.

**Cause.** Only the command kept to the list of settings.

**Fix.** The worker refuses any other setting. It uses its own credentials only with its own endpoint, and refuses a region or bucket that would
change the host's name. An administrator may still name any folder, in which only files named as parts are written, and no contents are given back.

**Test.** `location::tests` in `tallyfold-backup`.

**Cost.** An endpoint that the nodes do not have in their own environment needs keys in the command's.
