# ledger/restored-loss-expires-early

**Showed.** A table without a retention had a loss, was restored from a backup, and was then given a retention of a minute. As soon as any batch of the loss's day had expired, answers stopped naming the loss, though its rows would still have counted.

**Cause.** A loss keeps its amounts by the first floor of each cohort, which may be a day wide. In its own shard the floor waits for such a cohort, or [it is split](shorter-retention-waits-for-a-loss.md). A restored loss has no shard, so the floor passed it.

**Fix.** A backup records each amount at the newest time of its cohort, or of the loss if that is earlier. Under an unchanged retention that is the same step.
That time is made an odd number of microseconds, which tells it from the first floors, all whole seconds, that older manifests and the tables restored from them have. Each of those counts until the loss's newest time, or the end of its day.

**Test.** `given_up::a_restored_loss_is_named_under_a_shorter_retention` and its three neighbours about backups, in the suite `queries` of `node`; `a_cohort_ends_with_the_narrower_one_that_begins_in_it` in `tallyfold-ledger`.

**Cost.** A restored loss may be named for up to a day too long. If it comes from an older manifest, its count may be too high for as long, since the cohorts' widths were not recorded.

**Attacked.** An independent check found that a count still fell early in all but the last cohort of an older manifest, in a table that an older version had restored, and where a narrow cohort began within a wide one. The fix above covers these. On running processes, backups of formats 1 and 2 by older versions restored, and a backup of a restore had the same losses.
A second check, by reading alone, found nothing in the odd keys, in losses without times, or in a backup of a restore.
