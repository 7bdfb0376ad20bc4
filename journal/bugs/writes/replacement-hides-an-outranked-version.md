# writes/replacement-hides-an-outranked-version

**Showed.** A transaction deleted 6,000 keys at version 5. Before its commit, a late batch with version 3 of one key was replaced by a batch with that version and a new key. After the commit, the row of version 3 counted (P28, D12). `02dc40cf` has it too.

**Cause.** [The fix for late batches](../keys/large-delete-revives-an-outranked-version.md) compares two counts of superseded rows, in `require_none_revived`. The replacement takes one away and adds one, so they are equal.

**Fix.** The commit also gets a 40001 if a batch with its times has been retracted meanwhile.

**Test.** The case, and `corrections::no_large_delete_lets_an_outranked_version_count` in `queries`.
