# safety/batch-check-never-ends

**Showed.** Two Arrow bodies of 896 bytes kept both cores for batches busy for good.

**Cause.** Every row pointed to one number with 8 MiB of spaces, and only text paid for its length. The job ran on after its client had gone.

**Fix.** Any value pays for what it has beyond 64 bytes, each time that it is read. Views of text are checked for UTF-8 only as they are paid for, a dictionary is no longer converted for each record batch, and one that grows pays for its copies. A check stops when it is abandoned.

**Test.** `hostile::a_long_spelling_is_paid_for_each_time_that_it_is_read` in the ingest crate's `check`.

**Cost.** None.
