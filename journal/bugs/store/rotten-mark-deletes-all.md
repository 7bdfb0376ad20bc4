# store/rotten-mark-deletes-all

**Showed.** One flipped bit in the file `erased-N` of each replica made all three delete every segment from before the erasure.

**Cause.** A segment that the mark did not list voided the mark for the whole shard, and all that was older was then deleted. A failed read of the mark gave zeros.

**Fix.** The mark lists each fingerprint twice, and has a twin, `twin-erased-N`. A start gives each what only the other has, and never replaces either. Only an unlisted segment is set aside, and the mark is read again each time that it is tried.

**Test.** `erasure::a_mark_that_is_rotten_gone_or_unreadable_costs_no_batch`, in the store's suite.

**Cost.** One more small file in each erased shard, and one more sync for a segment that is older than the mark. Earlier marks are read as they are.
