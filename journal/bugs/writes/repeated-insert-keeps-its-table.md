# writes/repeated-insert-keeps-its-table

**Found by.** An independent check of writes through SQL.

**Showed.** After `SET search_path` or `CREATE TEMP TABLE`, a transaction's next `INSERT` of the same form went to the former table.

**Cause.** A kept plan was checked against the name that it had resolved to, not the one that was written.

**Fix.** The plan keeps the written name, which is resolved anew each time. Its rights are asked for that table, as the first statement's were.

**Test.** `postgres::statements::a_repeated_insert_goes_to_the_table_that_its_name_means_now` in `end_to_end`.

**Cost.** Under a path of several schemas each such `INSERT` asks the ledger for its newest catalog.
