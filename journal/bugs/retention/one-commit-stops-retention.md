# retention/one-commit-stops-retention

**Showed.** In an independent check of the core, `ADD COLUMN … DEFAULT` rewrote a group of 4 million values. No row expired after that under a view with `approx_quantile`.

**Cause.** A fold that is too large was divided only between snapshots, and the rewriting had put all rows into one.

**Fix.** The rows of one snapshot are halved by a hash of the columns that the view reads. To divide between batches would leave one large batch too much.

**Test.** The case, and `state_tables::a_group_beyond_the_memory_is_folded_in_parts` in the node's `queries`.

**Cost.** Each part scans the whole snapshot, and has states of its own for every group.

**Open.** Such a fold can be minutes late, and `problems` does not say so. The leader gives a try 15 s and then twice as long each time, and each new try repeats all the halvings. In an independent check, 5 million rows in 256 MiB had not expired after 200 s under one view of eight measures, nor after 420 s under three. Answers stayed right. It should end once the patience suffices, but that was not seen. There is no case.
