# store/old-erasure-gives-no-notice

**Showed.** By reading, and then in a story. A worker was stopped for the upgrade in the midst of an erasure, and stored no rows of that shard afterwards. The ledger went back to before the `DELETE`, and the loss was accepted.
Once a later erasure was ordered, the replicas took back from `set-aside` a batch without the deleted row, though the ledger counted it as whole.

**Cause.** Format 3 wrote no [notice](forgotten-erasure-passes-for-remembered.md) of an erasure that had begun, and this version wrote one only before it stored rows. So the store seemed to have trimmed nothing after its mark.

**Fix.** A store that has recorded no era gives only whole batches. A shard records its eras as soon as its upkeep hears of an erasure, and gives notice before it does so for the first time.

**Test.** `a_batch_that_format_3_was_erasing_at_the_upgrade_is_not_taken_back_unless_whole` and `a_trimmed_batch_comes_back_from_a_store_that_has_been_idle_since_the_upgrade`, in ingest's `set_aside.rs`. They take the notices out of a folder of this version.

**Attack.** An independent check upgraded folders that 516628f had erased, and put back ledgers from before. It found nothing new here. A store that has recorded era zero is trusted with it, which is [open](parted-before-the-upgrade.md).

**Cost.** A store that is set aside within seconds of its first start after the upgrade gives back no trimmed batch.
