# store/old-fingerprints-equal

**Mended where two other holders can be asked, and otherwise open.** What is left of [equal-fingerprints](equal-fingerprints.md).

**Showed.** Two segments of format 3, with 800 and 700 rows of one batch, have one fingerprint. If the earlier is put back in place of the later, the mark vouches for it, and its erased rows count again. The audit did not mind, since it compared only copies with as many rows.

**Cause.** Their outlines are equal if an erasure left a file of the same size, and a mark of 516628f has only the old fingerprint.

**Fix.** Between two passes, holders that suit one erasure have the same rows. So the audit gives up a trimmed copy if two other holders [with votes](hearsay-outvotes-more-rows.md) agree on one with fewer rows, and fetches theirs.

**Why a worker cannot tell alone.** Take two histories. In the first, a second `DELETE` takes 100 of the 800 rows, and the earlier file is put back. In the second, that `DELETE` has another predicate, which matches nothing there. The segment is the same in both, and so is the mark, since the fingerprints are equal. The ledger and the manifests have only the batch's first digest and count, and a finished erasure's predicate is forgotten, since it may spell the erased value. So nothing can be applied again, and the worker does the same in both: it answers, or it refuses every sound segment of a table that had an erasure.

**What is left.** Those rows count until the audit has heard two other holders, and for good with fewer than three. They also stay if the file is from before the batch's first erasure. Its digest then proves it, and no holder is asked. To ask about those too would fetch nearly all old batches from every holder, and was not built.

**Way out.** Put back no single file from before the upgrade.

**Test.** `proofs::rows_that_the_other_holders_have_erased_do_not_stay_in_a_segment_that_is_vouched_for` in the stories of ingest. `so_has_one_of_format_3` in `store/src/segment/index.rs` is expected to fail.

**Cost.** None.
