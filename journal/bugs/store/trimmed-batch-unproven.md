# store/trimmed-batch-unproven

**Showed.** A `DELETE` took one row of each batch, and was erased. On one of three replicas a value was then changed in a way that CRC-32C cannot see, and one bit was flipped in the spare head of the same unit. The cluster became `healthy`, and that replica answered with the wrong value, although both others were up.

**Cause.** A trimmed batch no longer matches the ledger's digest. Only the hash of its unit spoke for it, and the flipped bit excused that hash. The segment was written anew, and the new hash vouched for the wrong value. Only a later vote among the replicas could find it.

**Fix.** Two replicas agree on the digest of what remains of each batch before either deletes a row, and that digest stays with the batch for good. It is verified wherever a whole batch is, so the voting is gone. [Trimmed digests](../../trimmed-digests.md) has the design, the options and the costs. Batches that an earlier release has trimmed get their digests from the migration, which compares the holders once.

**Test.** The case `store/trimmed-batch-unproven`. In the store's suite, `agreement` and `erasure::a_wrong_value_in_a_trimmed_batch_is_found_beside_other_damage_to_its_unit`. The former expected failure is now the third round of `erasure::a_wrong_value_in_a_trimmed_copy_in_the_log_is_in_no_scan`. In the stories of ingest, `verification`.

The first version of the case flipped a bit a fifth of the way into a segment of 600,000 rows and changed a value at four fifths. It held on the faulty release, probably because the two lay in different units.

## The earlier verdict: "no fix is possible"

It was right about batches that were already trimmed, whose proof is gone. It was wrong about damaged units, since it took for granted that a trimmed batch has no digest.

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
