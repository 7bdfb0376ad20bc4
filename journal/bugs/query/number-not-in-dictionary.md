# query/number-not-in-dictionary

**Showed.** In the simulation of 0b7cf2c4, seed 1005207, a distinct count failed with `internal: a number is not in its key dictionary`, just after replicas had been filled during an erasure.

**Cause.** A key dictionary can be ahead of its shard's rows: a replica that is being filled gets another's checkpoint first, and a restart or damage can leave batches lacking. An erasure or an expiry then read again only the batches that were there, and forgot the values of the others. Those came back under new numbers in the same lineage, while rollups kept the old. A query that had to spell out an old number failed. One that only counts numbers could count a value twice, which is a wrong answer. 516628f has the same flaw.

**Fix.** A dictionary forgets nothing until the shard holds every batch that it has read. Until then it is unavailable, which callers try again. A checkpoint that the flaw has already spoiled is never read: 516628f wrote format 3, and a worker now ignores all but format 4 and computes its summaries again.

**Test.** `a_dictionary_that_is_ahead_of_its_rows_keeps_its_numbers_through_an_erasure` and `..._through_an_expiry`, in the unit tests of `tallyfold-query`, where `a_checkpoint_of_format_3_is_ignored` covers the old checkpoints. The seed takes another course on later commits, so it could not be run again with the fix. A debugger shows the cause in the failing run: an erasure takes a dictionary back from snapshot 217 to 216.

**Cost.** While a replica lacks such batches, its summaries finish no erasure, and a query at an earlier snapshot that needs the dictionary must use another replica.
