# store/trimming-unchecked

**Showed.** A deletion's predicate was made to give a wrong result just once, as a fault of memory would. The erasure took the wrong row, or all rows, and the new hash vouched for that.

**Cause.** The hash of a trimmed batch was taken anew wherever it changed its form or its node, from whatever was in memory by then.

**Fix.** Each such step is done twice, from bytes that have just passed their digest or their hash, and counts only if both agree.

- A flush, a merge or an erasure reads and trims a unit's inputs a second time, proves them, and compares their rows with those of the unit that it has coded and decoded. A count that empties a batch is made twice, and any other is compared with the rows that are left.
- A copy in the log is proven and trimmed twice. A segment that is set aside is unpacked twice.
- A repair or a client's fetch takes a trimmed copy only once a second reading agrees, from another holder or from the same one. That was chosen over sending the holder's hash along, since a segment has none for a single batch, and one that is taken after decoding would vouch for a fault in that.

**Test.** `erasure::no_passing_fault_while_a_batch_is_trimmed_takes_other_rows` in the store's suite has each evaluation of the predicate go wrong in turn. `a_trimmed_copy_that_was_read_only_once_does_not_stand` in `ingest/src/proof.rs` has the rule for fetches. No test can change a copy in memory during a flush or a fetch.

**Cost.** Units with trimmed batches are read twice at each rewrite, and a repair fetches a trimmed batch from its source twice. An erasure that empties a batch searches its segment twice. A fault that strikes both readings alike is left to the audit.
