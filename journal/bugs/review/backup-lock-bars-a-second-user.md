# review/backup-lock-bars-a-second-user

**Found by** an independent check of the changes to the commands.

**Showed.** After one backup by another user into a folder that is open to both, every later one failed with `manifest.lock: Permission denied`.

**Cause.** The lock was opened for appending, and had its first user's umask.

**Fix.** It is opened for reading if writing is denied, which is enough to lock a file on a disk. It costs nothing.

**What stays open.** Two users are still refused on NFS, which needs the right to write, or under a umask such as 077, which hides their files from each other.

**Test.** The case.
