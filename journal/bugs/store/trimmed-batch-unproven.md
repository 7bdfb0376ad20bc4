# store/trimmed-batch-unproven

**Open, and no fix is possible.** What is left of [wrong-value-before-audit](wrong-value-before-audit.md). It takes a wrong value under a true checksum, in a batch that has lost rows to an erasure and that no hash speaks for, while no holder of the right copy is within reach.

**Showed.** A trimmed copy with wrong values was put into a store's log without a hash, as 516628f wrote them, and the next scan gave them.

**Cause.** A trimmed batch no longer hashes to its digest. Two kinds have no other hash either.

- Those that 516628f has trimmed. A segment of format 3 does not say which batches those are, so a wrong value in any of its batches from before an erasure passes for trimming.
- Those in the readable tiles of a unit that fails a checksum. It fails its hash too, so a second, unseen change in it is not found.

**Mended.** Every fix that was weighed has been built.

- What this version trims or fetches [has a hash](trimmed-copy-loses-proof.md) wherever it lies, which is [checked across each move](trimming-unchecked.md).
- What 516628f may have trimmed is [compared with the other holders before the first answer](old-trimmed-batch-answered-first.md).
- A copy that was taken on one holder's word [has no vote](hearsay-outvotes-the-right-copy.md), and holders that differ without a majority stop answering.
- A value that is outvoted [leaves every cache](outvoted-value-stays-cached.md).

An independent check attacked these fixes. It found [a false correction](overtaken-audit-corrects-nothing-wrong.md), [corrections without end](corrections-without-end.md), [a right copy that was given up](hearsay-outvotes-more-rows.md), [a dispute that ended too soon](dispute-ends-unread.md) and [a slow first audit](first-audit-waits-at-each-unit.md), which are mended. Random stories of deletions, retractions, overlapping erasures, restarts and empty disks gave no dispute and no correction, even with `hearsay` on all three replicas.

**Why the rest cannot be.** Take two clusters. In the first a client saved the rows 0 and -1, the -1 was erased, and a fault turned the 0 into a 7 on one worker before it got its checksum. In the second the client saved 7 and -1, and nothing went wrong. That worker's copy is the same in both, byte for byte. The ledgers differ only in the batch's digest, and to tell from it which is which takes the erased row, which an erasure must leave nowhere. The other holders differ, but they are out of reach, or there are none. So the worker does the same in both. Either it answers 7 in the first, or it refuses the sound second, in which a sole replica could then never read its folder of 516628f again. It answers, and asks the other holders again every half minute.

The same holds if every holder has the wrong value. It also holds for a damaged unit, whose hash could only be checked with the bytes that are lost: to refuse its other tiles would lose sound rows wherever no peer has them. Once it has been written anew, its audit compares them with the other holders'.

A backup that was taken meanwhile has the wrong value, and later ones to the same place may keep its file. A backup to an empty place reads all anew.

**Test.** `erasure::a_wrong_value_in_a_trimmed_copy_that_format_3_kept_without_a_hash_is_in_no_scan` in the store's suite, which is expected to fail, is the first cluster. `proofs::such_a_batch_is_answered_if_no_other_holder_is_within_reach`, in the stories of ingest, is the second.
