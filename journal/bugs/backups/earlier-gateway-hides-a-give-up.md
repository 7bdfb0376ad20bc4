# backups/earlier-gateway-hides-a-give-up

**Showed.** Through a gateway of `02dc40cf`, the backup after a give-up deleted the last copy of the given-up batches. An independent check of recovery suspected it.

**Cause.** That gateway does not say when batches were given up.

**Fix.** The earlier backup is then kept if a table names more losses than it did there.

**Test.** The case in `tests/promises/upgrades`, and `a_backup_without_a_timeline_is_kept_and_replaced_if_it_names_too_few_losses`.
