# retention/folds-share-an-identity

**Showed.** An independent check of retention lengthened a table's retention and put it back. Its view then had two batches with one identity, and the backup could not be restored.

**Cause.** A batch of states was named by its limit, which a longer retention lowers.

**Fix.** It takes the first free seq from its limit on. That needs no stored counter, and also holds after a restore.

**Test.** The case, and `state_tables::folds_at_one_limit_have_their_own_identities` in the node's `queries`.

**Cost.** One lookup for each batch of states.
