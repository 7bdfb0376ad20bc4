# retention/update-refused-as-its-row-expires

**Showed.** An independent check of retention saw up to 2 of 1,500 `UPDATE`s get a 410 because one of their rows expired just then, and a transaction get 72000. `no_update_is_lost_to_an_expiry` failed now and then for that.

**Cause.** Staging and the ledger refuse a row that is too old as `Expired`, which no statement repeats. The ledger looked for an expiry only since the last check, and only under a view.

**Fix.** The gateway asks [what has expired](../../expired-times.md) since its first read: before it commits an update, and whenever a statement or a commit meets `Expired`. It then gives a serialization failure, so a lone statement reads again. From version 11 the ledger asks the same for the moment after the check.

**Test.** The case, and `expiry::an_update_of_expired_rows_is_a_serialization_failure` in the node's `queries`.

**Cost.** Only times are compared, so in a table that expires by batch another batch's expiry may have an update read again.

**Later.** An `UPDATE` in a transaction whose rows expired while it read them still got 58000, in 1 of 9 runs of the case. [A broken stream hid the expiry](../record/expiry-fails-a-query-before-its-first-row.md).
