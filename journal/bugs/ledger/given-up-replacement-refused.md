# ledger/given-up-replacement-refused

**Showed.** A given-up replacement that was sent again got a 409, "already replaced". So did a given-up batch that was sent again from its old offset.

**Cause.** The tombstone and the offset had outlived the batch.

**Fix.** If the tombstone names this very batch as the replacement, or the given-up batch has the same digest, it is committed without its clause.

**Test.** `given_up::a_replacement_and_a_batch_from_an_offset_are_sent_again`, in the suite `queries` of `node`.

**Cost.** None.
