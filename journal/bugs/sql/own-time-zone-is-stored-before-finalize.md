# sql/own-time-zone-is-stored-before-finalize

**Found by** an independent check of the checks that keep their zone.

**Showed.** A plain view with `in_time_zone(…)` was accepted during an upgrade, though a gateway of release 0.6 lacks that function.

**Cause.** Only checks and materialized views waited for version 13.

**Fix.** Plain views, defaults and fills with that function now wait too.

**Test.** `forms_that_changed_wait_for_version_13`, and `upgrade_from_version_12`.
