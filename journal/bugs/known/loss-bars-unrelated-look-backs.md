# known/loss-bars-unrelated-look-backs

**Showed.** Batches of January were given up. A look back at March, at a snapshot that had only some of them, was a 410. An independent check of the documents' limits repeated it.

**Cause.** The ledger could take a loss only off a snapshot that had all its batches, so `given_up_since` refused any other whole.

**Fix.** We thought that a loss would have to keep its amounts by snapshot. But it lists its single batches with their rows, and the shard's running totals give those of its spans. So nothing new is stored, and older losses are mended too.
A partial answer takes the removed batches off what it lacks. The first version took those off twice that were also lost, and named 6 batches for 9.
A snapshot within a lost epoch beyond `detailed_batches` got a 503 for good, as its manifest was still asked for. It is now counted at the start of the lost span.

**Test.** The case, and `losses::a_loss_bars_no_look_back_at_other_times` with the story after it, in the node's `queries`.
