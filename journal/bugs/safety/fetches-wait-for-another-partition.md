# safety/fetches-wait-for-another-partition

**Showed.** Found by an independent check of the fix for safety/fetch-is-in-no-budget. Beside 32 fetches from a partition that is out of reach, a fetch from a sound one gets no answer in 15 s.

**Cause.** `Fetches::hold` keeps one of its few turns while it waits for replicas, and not only while it decodes.

**Fix.** A fetch gives up its turn after half a second. Without a turn it gets a 429 if its rows find no room at once.

**Test.** `fetches_that_wait_for_their_partition_let_another_by`, among the units of `tallyfold`.

**Cost.** More slow fetches may be under way at once.
