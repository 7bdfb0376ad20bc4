# tools/load-before-the-upgrade

**Refused in the usual case, and otherwise open.** What is left of [load-revives-expired](load-revives-expired.md) and [load-old-name-is-lost](load-old-name-is-lost.md). No row counts twice, but removed ones may come back.

**Showed.** A file that 516628f had loaded grew by a fresh row after its batch had expired. Its next load brought the expired row back.

**Cause.** That version marked no cuts, so an expired batch leaves no trace.

**Why it cannot be mended.** Take two clusters. In the first, 516628f loaded a file with the row r. In the second, some other producer sent r. In both the batch expires, and with it the only record of its name, so they are now the same. The file, with r and a fresh row, is then loaded into both. The second must save r, since it has never had that file, and the first must not. To skip rows beyond the retention would not tell them apart either: make the retention longer first, and r is within it. So all that can be done is to refuse both.

The same goes for a shorter copy of a file whose name 516628f has mangled, once all the copy's rows have been removed. What is left of that file is a hash of its first row with a name that is lost, and a digest of more rows than the copy has. Neither can be checked against the copy, and the rows are gone.

**The refusal.** It was at first thought to end sound nightly loads for good. An independent check built a narrow one (`load/forgotten.rs`). All of this must hold:

- The table was made before the ledger's first era, so 516628f may have loaded into it.
- It has no batch and no cut of the file, and neither `--as` nor `--another` is given.
- The file's first batch that is not too old anyway begins with a time below the table's floor.
- That time is no newer than the table's newest row at the first load after the upgrade, which keeps it as the offset `load~upgrade`. Without this, a nightly file that spans more than the retention would be refused every night.

The error says how to go on. To skip the file's rows below the floor instead was weighed: two runs that see different floors would cut it differently, and save the rest twice.

**What is left.** A restored table is a new one, and a backup does not say which version made its table. A job that always gives `--as` or `--another` is taken at its word. If a file's later batches have expired and earlier ones have not, it is known, and to refuse it would refuse each sound log that grows by a late row.
The shorter copy is not refused either: that would refuse each new file that is shorter than a removed first batch with `_` in its name, as a nightly job's are after a `TRUNCATE`.

**Cost.** A load into a table with times lists the tables once more, and reads one offset if the table is from before the upgrade. There a new file is refused until `--another` is given, if it has fresh rows and yet begins with one that is both expired and from before the upgrade. `GET /v1/tables?versions=true` has one more field. No stored format has changed.

**Way out.** Load each file that may still grow once after the upgrade, which marks its end. Give a copy the former name with `--as`.

**Test.** `load::again::a_file_whose_batches_may_have_expired_since_an_earlier_version_loaded_it_is_refused`, on a folder of 516628f. `rows_that_an_earlier_version_has_loaded_and_that_have_expired_do_not_come_back` has a newer table, and is expected to fail.
