# operator/earlier-restore-drops-column-kinds

**Found by** an independent check of the upgrade.

**Showed.** The `restore` of release 0.6 took a backup with a `REAL` column or stored wall-clock times, ended with 0, and dropped those kinds. `r = 0.1::real` then counted no row, and local times were two hours off.

**Cause.** The manifest had format 6 whatever version it needed, and release 0.6 passes over unknown fields. `Manifest::since` also said version 12 of any keyed table with a floor or with all versions, whatever its columns needed.

**Fix.** A manifest that needs version 13 has format 7, which release 0.6 refuses by name. All others keep format 6, so that a backup from before `finalize` still restores into that release. Its `backup` fails at an earlier manifest of format 7, and does not delete its files (from reading). It costs nothing.

**Test.** `upgrades/earlier-restore-drops-column-kinds`, `a_backup_that_the_release_before_would_misread_has_a_format_that_it_refuses` and `only_a_backup_that_needs_version_13_has_a_format_that_earlier_commands_refuse`.
