# backups/upgrade-strands-a-restore

**Showed.** A restore that `02dc40cf` had begun could not be finished after the upgrade, if a plain view read a renamed table. An independent check of operations found it. Its case is in `tests/promises/upgrades`.

**Cause.** That release named its work by the manifest's checksum after writing out the renames, and this one before.

**Fix.** Both name it alike.

**Test.** The case, and `the_id_is_the_same_before_and_after_renames_are_written_out`.
