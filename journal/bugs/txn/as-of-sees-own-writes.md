# txn/as-of-sees-own-writes

**Showed.** `TRUNCATE`, `SET LOCAL as_of` and `INSERT … SELECT` from the same table left it empty.

**Cause.** A transaction's rows and truncations were laid over every query, also one that looks back.

**Fix.** Under `as_of` only its added columns show, as NULL.

**Test.** `postgres::sessions::a_look_back_leaves_out_the_writes_of_its_own_transaction` in `end_to_end`.

**Cost.** None.
