# retention/empty-delete-bars-a-resend

**Showed.** In an independent check of [that fix](erased-meter-keeps-its-expired-batches.md), a `DELETE` that found no row had every earlier batch get a 409 when it was sent again after a loss. No release had this.

**Cause.** Its trim of expired rows passed for a deletion of rows that count.

**Fix.** A trim no longer counts as a forgotten predicate, which may have matched any row.

**Test.** The case, and `given_up::a_delete_that_only_trims_is_in_nobodys_way` in the node's `queries`.
