# upgrades/earlier-command-deletes-earlier-backups

**Found by** an independent check of the backups. It has one cause with `upgrades/barrier-is-lost-by-an-earlier-backup`.

**Showed.** One run of 0.5's `backup` deleted files that earlier backups shared, and `--list` still showed those. It also saved a barrier view as a plain one.

**Cause.** That command was served while no table needed version 12, and manifests were then written in format 5 for its sake.

**Fix.** A gateway refuses each post of a 0.5 command, and says to upgrade it. A manifest always has format 6, so that command also stops at the destination when it has nothing to post. The cost is that 0.5 restores no new backup.

**Test.** Both cases, and `a_command_of_a_dropped_release_is_refused`.
