# retention/expired-claims-outlast-an-erasure

**Showed.** An independent check of the fixes to erasure found it by reading. No interface shows claims, so it was repeated on the ledger's rules: the `DELETE` of a meter whose batches had all expired was `done` while the search for its claim was still due.

**Cause.** A round called for searches only in the partitions that its deletions name, and a trim names none for batches that have expired whole.

**Fix.** From version 11, a round with a trim has every shard searched from which a batch has expired.

**Test.** `a_trim_is_not_done_before_the_claims_of_expired_batches_are_searched_for` in the ledger's rules.
