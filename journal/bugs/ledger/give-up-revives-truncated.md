# ledger/give-up-revives-truncated

**Showed.** After a give-up, a retry brought back a truncated batch, or the deleted rows of one (ledger/give-up-revives-deleted).

**Cause.** A give-up freed the identity of every batch.

**Fix.** Before a commit, the gateway looks for a given-up batch with that identity, in the records, the manifests and the identity filter. If a truncation came after it, the retry is a duplicate, or gets a 409 where the digest is gone. If a `DELETE` may have touched it, it gets a 409. The ledger sends a commit back whose sender has not seen the last loss.

**Test.** `given_up::removed_batches_stay_removed` and `deleted_rows_stay_deleted`, each also `_without_manifests`, in the suite `queries` of `node`.

**Cost.** A given-up batch that came before any erased `DELETE` of its table must be sent under a new identity, since that predicate is forgotten.
