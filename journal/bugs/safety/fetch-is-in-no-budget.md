# safety/fetch-is-in-no-budget

**Showed.** 24 slow fetches of one batch of 50 MB took a gateway past its memory.

**Cause.** Each held the decoded batch and its whole reply, and nothing counted them.

**Fix.** Only a few batches are decoded at once. Each then counts against an eighth of `memory_bytes` until it has been read, and is written in slices. A `DELETE` no longer copies the columns that are all NULL, which an independent check found for added ones; that part has no test of its own.

**Test.** `postgres::limits::slow_readers_of_a_batch_share_one_budget_of_memory` in `end_to_end`.

**Cost.** A fetch may wait for its turn, or get a 429. A large reply is chunked, and has several Arrow batches.

An independent check found that fetches from a partition out of reach kept all the turns (safety/fetches-wait-for-another-partition).
