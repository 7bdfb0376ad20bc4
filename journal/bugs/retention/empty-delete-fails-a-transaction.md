# retention/empty-delete-fails-a-transaction

**Showed.** In an independent check of [that fix](erased-meter-keeps-its-expired-batches.md), a `DELETE` that found no row failed an open `ALTER TABLE`, or a serializable writer, with 40001. No release had this.

**Cause.** Its trim of expired rows passed for a deletion of rows that count.

**Fix.** The ledger keeps the last removal before the newest trims, and conflicts and looks back at views go by that.

**Test.** The case, and `given_up::a_delete_that_only_trims_is_in_nobodys_way` in the node's `queries`.
