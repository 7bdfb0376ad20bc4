# limits/marks-of-a-large-batch-are-read-whole

**Found by** an independent check of the limits. Its lines of code are those of release 0.6.

crash or hang · unusual use · P51, D93

**Showed.** A keyed table gets 3.5 million keys in one batch of 14 MB, and then again. On freshly started nodes with 256 MiB, a `count(*)` takes one to 650 MiB, and a lookup of one key to 326. In batches of 100,000 they take 43. That was so in 2 of 2 runs. After six batches of 1.9 million, a lookup took 2 s.

**Cause.** By reading, crates/store/src/superseded/files.rs:55 keeps all marks of a batch in one page, at 48 bytes each. Line 187 decodes it whole for every read, in no budget, and it is too large to be cached. Scans then copy its keys again (masks/losers.rs).

**Fix.** It is open. This has been proposed: Split a batch's marks into pages by key, and read only those that a tile or key needs, within the scan's budget.

**Test.** The case, which is expected to fail.
