# ledger/shorter-retention-holds-new-batches

**Showed.** A table without a retention had a row from later today, and was given one of 5 seconds. A batch that was saved afterwards still counted after 35 s, and would until midnight.

**Cause.** A table has one floor, which waits in front of any cohort that it would cut. So an old, wide cohort kept its own batches too long and all newer ones too, for up to its own step.

**Fix.** A timeline now keeps the second of each batch's newest row, so every count of sealed batches is right under any floor. When a cohort holds a limit back, the leader counts its batches again from timelines and records,
and `Command::Split` puts narrow cohorts in its place. The command does nothing if anything but a commit has touched them since. Cohorts of tombstones hold the limit back and are split in the same way, so they need no longer be those of their batches.
A give-up that was listed before a split of any table is refused with a 503. A first form of this fix could let a new cohort begin below the floor after the retention had grown again, which a reading found. Cohorts with [a loss](shorter-retention-waits-for-a-loss.md) came later.

**Test.** The case; `sealing::batches_from_before_a_shorter_retention_expire_by_its_steps` in the ledger's suite `cluster`; `given_up::tombstones_and_losses_follow_a_shorter_retention` in the suite `queries` of `node`.

**Cost.** A new command, and a field in the checkpoint. A sealed batch took about 1.2 B of the ledger. In a timeline of 8,192 batches it takes no more if their times come in order, 0.75 B more if they are scattered over 20 s, and 1.4 B more over 15 minutes.
