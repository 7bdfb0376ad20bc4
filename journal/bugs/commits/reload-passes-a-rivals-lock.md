# commits/reload-passes-a-rivals-lock

**Found by.** An independent check of transactions under rivals and faults.

**Showed.** A reload of over 100,000 keys and a rival's `UPDATE` both committed, and the deleted row was back.

**Cause.** The ledger takes a transaction's checked write set for all its writes to the table, and that set lacked the keys which the `DELETE` had not read.

**Fix.** After such a `DELETE`, a write set is the whole table. A lone `DELETE` has none, and is judged by the ledger as before.

**Test.** `corrections::a_reload_waits_for_the_lock_of_a_rival` in `queries`.

**Cost.** None.
