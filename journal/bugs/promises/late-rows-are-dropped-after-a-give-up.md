# promises/late-rows-are-dropped-after-a-give-up

**Found by** an independent audit of the promises, from a remark in [floors](../../floors.md).

**Showed.** A keyed table's retention had shrunk and grown, and an unrelated batch was given up. A producer whose seqs had gaps sent new batches into them. 12 of 19 got a 200 without a row that was well within the retention.

**Cause.** The ledger keeps eight ranges of a producer's seqs, and took a joined range for certain. Any loss in the table then made such a batch pass for a resent one, which the node cuts at the floor. So did the reuse of an expired batch's identity.

**Fix.** Doubt ends in a refusal with `may_repeat_expired`, and no node cuts a batch after that.

- The ledger counts the unused seqs that a producer's ranges cover. While there are any, or eight ranges, its identities are in doubt. So is a loaded batch that the ranges cover only in part. Seqs that merely come out of order bring the count back to nothing.
- The gateway lets a batch be cut only if it was given up itself or is a stretch of a file. If the given-up record is left, its snapshot says which floors came later, so a sparse producer can still send a lost batch again.

The first guess was to cut every batch with a given-up record. But one that was saved after the floor, under a seq in a joined gap, would then have lost a row that had never expired.

It costs the ledger one number for each producer with joined ranges, and a refusal in a table with losses one look-up. The replay of an expired batch by such a producer now has the reason `may_repeat_expired`, at which `load` and `kafka` stop. The count needs version 13.

**Test.** The case, `floors::no_other_batch_is_cut_at_a_floor` in `queries`, and `joined_ranges_are_in_doubt_until_their_last_gap_is_filled`. `a_file_that_is_cut_anew_revives_no_row` had a batch cut that reached beyond the loaded rows. It now demands a refusal for such a batch, and the cut for one that the loaded rows cover.
