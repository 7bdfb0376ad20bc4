# clients/insert-after-undrop-meets-no-rival

**Found by.** An independent check of the clients.

**Showed.** An `INSERT` into a keyed table that its transaction had brought back always got 40001.

**Cause.** Keys were looked up by name in the committed catalog, where the table was still dropped.

**Fix.** The lookup brings a dropped table back for itself.

**Test.** `postgres::statements::a_transaction_looks_up_the_keys_of_a_table_that_it_has_brought_back` in `end_to_end`.

**Cost.** None.
