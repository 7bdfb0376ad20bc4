# txn/own-update-hides-half-of-a-commit

**Found by** an independent check of the clients.

**Showed.** Under `READ COMMITTED` a transaction moved 10 between two of three accounts that held 300. Another moved 50 from one of those to the third, and committed. The first then read a total of 350. If the other moved its 50 back, the first could commit that total.

**Cause.** A read lays the transaction's rows over the newest snapshot by key. That hid the other's row for the shared key, and showed its other row. Only the commit asked whether the written keys still had the rows that were read.

**Fix.** A read of such a table now makes the commit's own check first, and fails with 40001, as it already did without a key. It costs no query unless the ledger shows a change at those keys' times. On a table that is being fed at those times, each later statement reads the transaction's written keys again.

**Test.** The case.
