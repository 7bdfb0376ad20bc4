# ledger/shorter-retention-holds-new-batches

**Open.** Nothing has been changed. A floor that passed the wide cohort would need that cohort tallied again by the new step. But the floor that a batch outlasts is also
in the timelines of sealed epochs, in their `first_expiry` and `last_expiry`, in losses and in tombstones, and all must change in one command, from records and manifests that
only the workers may still have. Keeping the cohort's oldest time was considered: it lets the floor pass only a cohort none of whose batches is due, and leaves those other places wrong.

**Showed.** A table without a retention had a row from later today, and was given one of 5 seconds. A batch that was saved afterwards still counted after 35 s, and would until midnight.

**Cause.** A table has one floor, which waits in front of any cohort that it would cut. So an old, wide cohort keeps all newer batches too, for at most its own step, which is a day or less.

**Test.** The case, which CI expects to fail.
