# A check of clients and connectors at f9352a16

An independent tester ran the release build as separate processes on three cores, beside PostgreSQL 15 and a real Kafka 4.1 broker. Eighteen bugs repeated. Fifteen came from the listed leads, one from random transactions, and two from give-ups. Each case was BROKEN twice, and held with `CONTROL=1`. No confirmed batch or commit was lost or doubled by a fault, and the runs that read the nodes' logs found no panic.

## What was found

| bug | class | it takes |
| --- | --- | --- |
| only-is-taken-for-a-table | lost data | unusual use |
| load-makes-a-leap-second-the-one-before | lost data | unusual use |
| own-update-hides-half-of-a-commit | wrong answer | plain use |
| two-zones-convert-a-column-backwards | wrong answer | plain use |
| stored-local-time-is-converted-again | wrong answer | plain use |
| real-column-misses-its-own-value | wrong answer | plain use |
| pipe-cannot-set-a-value-back | wrong answer | plain use |
| updated-row-is-read-under-two-keys | wrong answer | unusual use |
| tiny-numeric-parameter-becomes-zero | wrong answer | unusual use |
| all-takes-its-extreme-before-the-zone | wrong answer | unusual use |
| any-compares-records-as-rows | wrong answer | unusual use |
| recursion-rounds-a-stored-sums-square | wrong answer | unusual use |
| quoted-path-is-split-at-its-commas | wrong answer | unusual use |
| prepared-time-outlives-a-new-path | wrong answer | unusual use |
| delete-commits-beside-a-replacement | broken promise | unusual use |
| bad-parse-commits-its-pipeline | broken promise | unusual use |
| load-stops-at-a-corrected-given-up-batch | broken promise | several faults |
| given-up-batch-is-refused-by-its-offset | broken promise | several faults |

The likeliest to hurt is own-update-hides-half-of-a-commit. It takes only two transactions at the default isolation level, and its wrong total can be committed. updated-row-is-read-under-two-keys has the same cause.
The bugs of two zones, stored local times, `REAL` and pipes each follow from something that the documents say, but give a wrong value without a word.

## What ran

- **Kafka with TLS and SASL.** Sixteen logins covered client certificates, `PLAIN` and both kinds of SCRAM with and without TLS, and odd names and passwords. Another authority, a wrong host name, an empty `--kafka-ca`, a wrong password and a missing certificate each saved nothing. Nineteen first connections were cut after 1 to 4,000 bytes, and each consumer then saved its 100 records.
- **Kafka's logins under faults.** Four consumers outlasted a killed and a stopped broker, three of them with a new login every four seconds, and each saved 1,600 records once. Another lost its right to read, then all rights, then its password, for seven seconds each. It saved all 1,150 records once.
- **Kafka across restores.** Four backups were taken beside a consumer with dead letters, updates and deletions. Each was restored and filled in to exactly the topic's records. On six nodes, two rival consumers fed 61,600 records with tombstones to a keyed table with a lasting view, through four restores and two `UNDROP`s. All 3,000 keys, 125 dead letters and the view were right.
- **Kafka's tokens.** Twelve runs used tokens with only `write`, on plain and keyed tables. Those that could name both tables worked, and the others were refused at the start.
- **`load` across restores.** In six scenes its table was restored, made again or swapped by a rename during a load. Each load stopped, and the next one filled in exactly the rest. In two more, a `TRUNCATE` took what had been loaded, and it stayed away.
- **Give-ups.** Batches with offsets and replacements were sent again when recent, when sealed, without their manifests, and after a restore. Twenty-six kinds of statement were tried on a table with given-up batches, and each that was accepted said so, on both protocols. Two writes with `partial` were refused while a partition was out of reach.
- **Barriers beside expiry and erasure.** A supplier asked 1,326 queries and ran 69 transactions with cursors over 15 barrier views, for 50 seconds. The tables expired by batch, by row and by key, had lasting views, and were updated and erased meanwhile. No other supplier's row or value showed. Forty-eight transactions ended in an error about expired or erased rows, which had no details.
- **Barriers beside losses.** An outage and a give-up showed no sizes on either protocol. A reader's own table, temporary table and `WITH` query of the same name did not reach behind the barrier.
- **Open transactions during growth.** Sixteen stayed open while three nodes were added, or retired and wiped. Fifteen committed rightly. One large keyed `UPDATE` failed with 40001, "rows that the transaction has written are out of reach", and changed nothing.
- **Random transactions during growth.** Three runs had ten clients that moved amounts and raced for new keys, while the cluster grew from three nodes to nine and four were retired. They had 1,660 commits, 1,130 answered reads, and 16 kills and pauses. Every balance matched its journal, and each key had one winner. Two reads within transactions had a wrong total, which led to own-update-hides-half-of-a-commit.

## What came of the leads

These became the bugs above:

- From sessions.md, the changed key, the `DELETE` beside a replacement and the `NUMERIC` parameter repeated.
- From review.md, the bad `Parse`, both comparisons with `ANY` and `ALL`, and the leap second repeated.
- From reads.md, the stored sum's square, the quoted `search_path` and the prepared statement's zone repeated. After an `UPDATE`, the square is the known product-of-stored-sums-loses-digits.
- From users.md, the stored local time, the pipe, the `REAL` column and `ONLY` repeated.
- From known.md, the two conversions by `AT TIME ZONE` repeated.

These ran once, and have no case:

- A `SERIALIZABLE` transaction does commit after its bare name has passed to a new table, but so does PostgreSQL's. If it reads that name again, it fails with 42P01.
- `CLOSE "all"` closes every cursor, a second `Execute` of a finished `INSERT … RETURNING` undoes it with 34000, a binary `COPY` refuses the `REAL` 1e-40, and `session_user` is unknown in a query of a table. Each ends in an error, and none in a wrong value.
- After changes of its columns, a table's backup has columns such as `.dropped.5.` with inner numbers. DuckDB reads the right values from the named ones.
- Two recipes are wrong as advice, though they print what their page shows. Summing a register's rising steps gives 6,900.7 kWh for 1.9 if the new meter starts above the old one, so "right for an exchanged meter too" is false. "What was in force" gives 00:30 in Zurich on a contract's first day to the former supplier.

## Leads

- After a give-up, `tallyfold kafka --stop-at-end` exits with 0 and leaves out the lost records, although the topic still has them. Answers name them as given up. kafka.md offers no way to read just those again, and a new `--name` would double all others. A batch that came with dead letters is listed under a statement's name, so its offsets cannot be told.
- If a table has a serial column or a default of `now()` that the records lack, the consumer makes a dead letter of every record, and exits with 0. It could refuse such a table at the start.
- A consumer that lacked `Read` for seven seconds gave no warning. Whether the promised one comes later was not tried.
- A `REAL` that is cast to a decimal or a text keeps its widened digits, so 0.1 becomes 0.100000001490 where PostgreSQL has 0.1. A `TIMESTAMP(0)` column misses its own value as a `REAL` column does. Both follow from listed differences.
- A statement that was prepared in another zone may differ from PostgreSQL's after any change that makes PostgreSQL plan it again, such as an `ALTER TABLE`. That was not tried.

Not tried were the console's two leads, the leads that are only refusals or slowness, real JDBC and ADBC drivers, several brokers with TLS, a schema registry with a login, and growth with regions or full disks.
