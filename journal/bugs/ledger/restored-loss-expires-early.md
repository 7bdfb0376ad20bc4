# ledger/restored-loss-expires-early

**Showed.** A table without a retention had a loss, was restored from a backup, and was then given a retention of a minute. As soon as any batch of the loss's day had expired, answers stopped naming the loss, though its rows would still have counted.

**Cause.** A loss keeps its amounts by the first floor of each cohort, which may be a day wide. In its own shard the floor waits for such a cohort, or [it is split](shorter-retention-waits-for-a-loss.md). A restored loss has no shard, so the floor passed it.

**Fix.** A backup records each amount at the newest time of its cohort, or of the loss if that is earlier. Under an unchanged retention that is the same step.
An older manifest has only the first floors, so a restore keeps a loss's last cohort until the loss's newest time, or the end of that day.

**Test.** `given_up::a_restored_loss_is_named_under_a_shorter_retention` and `given_up::a_loss_from_an_older_backup_is_named_too`, in the suite `queries` of `node`.

**Cost.** A restored loss may be named for up to a day too long. If it comes from an older manifest and has several cohorts, its count may fall early, since their widths were not recorded.
