# backups/upgrade-ends-backups-after-a-loss

**Showed.** A cluster had accepted a loss under `02dc40cf` and restored its tables. After the upgrade its backups were refused. That came with the fix of backup-after-a-give-up. An independent check of the fixes found it. Its case is in `tests/promises/upgrades`.

**Cause.** A manifest without a timeline that named fewer losses than the ledger was taken for older than them.

**Fix.** That is only a doubt, so the earlier backup is kept and the new one finishes.

**Test.** The case, and `a_backup_without_a_timeline_is_kept_and_replaced_if_it_names_too_few_losses`.
