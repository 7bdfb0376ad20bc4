# limits/marks-of-a-large-batch-are-read-whole

**Found by** an independent check of the limits. Its lines of code are those of release 0.6.

crash or hang · unusual use · P51, D93

**Showed.** A keyed table gets 3.5 million keys in one batch of 14 MB, and then again. On freshly started nodes with 256 MiB, a `count(*)` takes one to 650 MiB, and a lookup of one key to 326. In batches of 100,000 they take 43. That was so in 2 of 2 runs. After six batches of 1.9 million, a lookup took 2 s.

**Cause.** By reading, crates/store/src/superseded/files.rs:55 keeps all marks of a batch in one page, at 48 bytes each. Line 187 decodes it whole for every read, in no budget, and it is too large to be cached. Scans then copy its keys again (masks/losers.rs).

**Fix.** Pages are cut by key within a large batch, and scans, searches and the resolver take marks and rows some at a time ([the design](../../limits-of-the-resolver.md)). Either query now takes a node to 98 MiB. The list has a new format, so each replica works it out again or takes a peer's, as this release had it do already. A tile with millions of marks is searched once for each round of them, and then its mask is cached.

**Test.** The case; `keyed::limits::the_marks_of_a_large_batch_lie_in_small_pages`; and the random stories of keyed shards, whose budget of 1 KiB cuts nearly every batch.
