# floors/fast-clock-drops-a-retained-row

**Found by** an independent check of wrong clocks.

**Showed.** The retention of a table with versions had grown to three days. A node whose clock was two days ahead confirmed a batch without its row of 40 hours ago, where the others refused the batch.

**Cause.** The guard against such batches found the retention's end by the node's own clock. The row seemed too old anyway, and was left out with the rest below the watermark.

**Fix.** The guard asks the voters for the time that retention goes by, and a worker asks a gateway (method 88, version 13). Only a batch with rows below a watermark that a longer retention has left standing pays that round trip, or 200 ms while a voter is silent. Until `finalize` a worker refuses all such batches, even if those rows are too old.

**Test.** The case.
