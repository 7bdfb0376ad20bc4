# Transactions

**The problem.** `BEGIN; DROP TABLE t; ROLLBACK` destroyed the table. `BEGIN` was accepted and ignored, because drivers send it unasked, and `ROLLBACK` gave a warning
that most drivers never show. With psycopg's defaults, any `DROP` followed by an exception did the same.

| option | for | against |
| --- | --- | --- |
| Refuse DDL inside a transaction | a few lines | psycopg, JDBC and SQLAlchemy could not create a table with their defaults, and rows will need transactions anyway |
| Write each statement to the ledger as an intent, with a lock on its name | rivals wait, as in PostgreSQL | a dead gateway leaves locks, which takes leases, and so a clock; a consensus round for each statement |
| **Keep the steps at the gateway, and commit them as one command** | a crash or a rollback has nothing to clean up; one round | the second of two rivals fails with 40001 and does not wait |

We chose the last, and built only that: the options differ in what they allow, and no measurement would have decided between them.

**A transaction sees its own changes** by running the ledger's own rules on a copy of the committed catalog, anew for each statement. So there is no second implementation of `CREATE` and `DROP`,
and a conflict shows at the next statement already. A new table has a pending id until the commit, since another transaction may take the next real one first. It has no batches, so no worker hears of that id.
Queries in a transaction that has written pass the caches by, because these go by a table's id.

**Every statement is a transaction**, so the ledger has one command for all DDL. It still reads the four older commands from existing logs, and its checkpoints have not changed. An older node cannot read the new command,
so the version between peers went from 5 to 6, and this upgrade cannot be a rolling one.

**Rows** are another kind of step, which names copies that are already on their replicas: see [writing through SQL](writes.md).

**How it was checked.** [One test](../crates/postgres/clients/test_transactions.py) replaces tables in transactions while nodes are killed and paused, and looks for one that is lost, revived or seen in part.
We also sent random sequences of statements to Tallyfold and to PostgreSQL 15, on both protocols, and compared results, SQLSTATEs and the transaction's status. Two differences showed, and both stay:

- A view on a missing table, in a read-only transaction, is wrong twice. PostgreSQL names the table, and we name the mode.
- After `AND CHAIN` ends a failed read-only transaction, PostgreSQL's next one may write. Ours stays read-only, which is what its manual says.

**Left out.** HTTP has no transactions: it refuses `BEGIN`, and several statements in a request.
