# overload/written-keys-are-in-no-budget

**Found by.** An independent check of overload.

**Showed.** Transactions that wrote long keys took a node past its memory.

**Cause.** The lists of written keys, which the commit reads again, were in no budget, and were merged by count alone.

**Fix.** Each list is reserved, and lists are merged only up to 2 MiB.

**Test.** `postgres::holdings::the_keys_of_a_transaction_are_within_the_memory` in `end_to_end`.

**Cost.** A transaction whose keys do not fit gets a 413.
