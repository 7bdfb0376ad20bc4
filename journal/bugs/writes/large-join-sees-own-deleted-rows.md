# writes/large-join-sees-own-deleted-rows

**Found by.** An independent check of writes through SQL.

**Showed.** A join in a transaction had the rows that the transaction had deleted, if their table was too large to travel.

**Cause.** Workers fetched that side by the query's own filter, without the transaction's overlay.

**Fix.** The overlay is applied to that fragment too. It is part of the side's version, so no other query shares those rows.

**Test.** `joins::a_large_side_lacks_the_rows_that_its_transaction_deleted` in `queries`.

**Cost.** None.
