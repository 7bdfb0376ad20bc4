# store/old-fingerprints-equal

**Mended where another holder can be asked. The rest is open, and no fix is left to try.** What is left of [equal-fingerprints](equal-fingerprints.md).

**Showed.** Two segments of format 3, with 800 and 700 rows of one batch, have one fingerprint. If the earlier is put back in place of the later, the mark vouches for it, and its erased rows count again. The audit did not mind, since it compared only copies with as many rows, and none that its digest proves.

**Cause.** Their outlines are equal if an erasure left a file of the same size, and a mark of 516628f has only the old fingerprint.

**Fix.** Between two passes, holders that suit one erasure have the same rows. So the audit of a segment asks the others how many rows they have of each batch that has been through an erasure, whole or trimmed (`ingest/src/replica/row_counts.rs`). They answer from their lists, and a copy is fetched only where they have fewer.

- If two [with votes](hearsay-outvotes-more-rows.md) agree on fewer rows, the copy is given up and theirs is fetched. For a segment of format 3 that comes [before the first answer](old-trimmed-batch-answered-first.md).
- If all that answer have fewer, but not two such, the copy is kept and its shard is in dispute.
- If none answers, the audit is repeated. Segments of every format are asked about, since the old one may have been written anew by then.
- A copy that two outvote is not taken back from `set-aside` either, which would undo the audit's work again and again. Against one it is [taken, in dispute](one-holder-keeps-a-copy-aside.md).

**What is left.** The rows count while no other holder is within reach, and so for good on a sole replica. They also stay if a second holder has them, by the same mistake or from a repair, even one during the dispute: the two then agree, and that ends it.

**Why that cannot be mended.** Take two histories. In the first, a `DELETE` takes 100 of the 800 rows, and the earlier file is put back. In the second, that `DELETE` has another predicate, which matches nothing there. The segment is the same in both, and so is the mark, since the fingerprints are equal.
The ledgers are the same too, byte for byte: they and the manifests have only the batch's first digest and count. An erasure records no count of rows, and its predicate is forgotten, since it may spell the erased value.
So a worker that hears nobody does the same in both: it answers, or it refuses every sound segment of a table that had an erasure. And two holders with the rows against one without are what the second history gives if that one has gone wrong. To stop the two would let one faulty replica stop a partition.

**Way out.** Put back no single file from before the upgrade.

**Test.** In `proofs.rs` of ingest's stories: `rows_that_the_other_holders_have_erased_do_not_stay_in_a_segment_that_is_vouched_for`, `a_whole_batch_that_the_other_holders_have_trimmed_is_outvoted_before_the_first_answer` and the two after it, and `a_copy_with_erased_rows_is_not_taken_back_from_a_store_that_is_set_aside`.
`it_is_not_answered_while_no_other_holder_can_be_asked` and `it_is_not_answered_once_a_new_replica_has_filled_from_it` are expected to fail, as is `so_has_one_of_format_3` in `store/src/segment/index.rs`.
The sound twins of what is left are `such_a_batch_is_answered_if_no_other_holder_is_within_reach` and `one_holder_with_fewer_rows_stops_neither_of_two_that_have_the_whole_batch`. The ledger's `two_histories_that_have_erased_different_rows_leave_the_same_ledger` compares the ledgers.

**Cost.** Only tables that have had an erasure pay. One more kind of message takes a few dozen bytes for each older batch, once for each segment in each life, and as a rule to one holder. `no_row_of_a_whole_batch_is_sent_for_its_audit` bounds it.
While no other holder answers, the audit of those segments is repeated, at a twentieth of a core at most. The first audit after the upgrade now waits for other holders even if no batch is trimmed.
A right replica stops if one other is away and the third has lost rows.

**Attack.** An independent check ran 59 random stories of sound simulated clusters, which were not kept, with an audit every 0.7 s. They had overlapping erasures of deletions and retractions, expiry, sealing, restarts, cuts, a stale voter as a worker's only source, wiped disks and absences long enough for a replacement.
In some 10,000 answers no holder had fewer rows than its asker. Nothing was disputed or corrected, and every erasure finished. Where nothing expired, the audits ended and all rows were right.
It did find [a new bug](one-holder-keeps-a-copy-aside.md), and that a replica which fills from the disputed one ends the dispute wrongly. To doubt a whole copy that its digest proves on one holder's word would spread that holder's fault instead, so that was left.
