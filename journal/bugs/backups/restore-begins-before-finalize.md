# backups/restore-begins-before-finalize

**Showed.** Before `finalize`, the restore of a backup of format 5 failed halfway. An independent check of the fixes found it. Its case is in `tests/promises/upgrades`.

**Cause.** It checked the gateways' release, and not the version in use.

**Fix.** It checks both before any change.

**Test.** The case, and `a_restore_changes_nothing_through_a_gateway_of_an_earlier_release`.
