# tools/load-before-the-upgrade

**Refused.** The [last section](#closing-the-rest) tells how the gaps below were closed. What is left of [load-revives-expired](load-revives-expired.md) and [load-old-name-is-lost](load-old-name-is-lost.md). No row counts twice, but removed ones may come back.

**Showed.** A file that 516628f had loaded grew by a fresh row after its batch had expired. Its next load brought the expired row back.

**Cause.** That version marked no cuts, so an expired batch leaves no trace.

**Why it cannot be mended.** Take two clusters. In the first, 516628f loaded a file with the row r. In the second, some other producer sent r. In both the batch expires, and with it the only record of its name, so they are now the same. The file, with r and a fresh row, is then loaded into both. The second must save r, since it has never had that file, and the first must not. To skip rows beyond the retention would not tell them apart either: make the retention longer first, and r is within it. So all that can be done is to refuse both.

The same goes for a shorter copy of a file whose name 516628f has mangled, once all the copy's rows have been removed. What is left of that file is a hash of its first row with a name that is lost, and a digest of more rows than the copy has. Neither can be checked against the copy, and the rows are gone.

**The refusal.** It was at first thought to end sound nightly loads for good. An independent check built a narrow one (`load/forgotten.rs`). All of this must hold:

- The table was made before the ledger's first era, so 516628f may have loaded into it. Or it has the offset below, as one does that was restored with it.
- It has no batch and no cut of the file, and neither `--as` nor `--another` is given.
- The file's first batch that is not too old anyway begins with a time below the table's floor.
- That time is no newer than the table's newest row at the first load after the upgrade, which keeps it as the offset `load~upgrade`. Without this, a nightly file that spans more than the retention would be refused every night.

The error says how to go on. To skip the file's rows below the floor instead was weighed: two runs that see different floors would cut it differently, and save the rest twice.

**What is left.** A restored table is a new one. If its backup was made before its first load after the upgrade, it has no offset `load~upgrade`, and a backup of format 2 does not say which version made its table. One of format 1 does, but a restore would then have to make up an offset that its backup lacks.
A job that always gives `--as` or `--another` is taken at its word: both already mean that the file is to be loaded in spite of a doubt, and to refuse them too would leave a new file no way in. If a file's later batches have expired and earlier ones have not, it is known, and to refuse it would refuse each sound log that grows by a late row.
The shorter copy is not refused either: that would refuse each new file that is shorter than a removed first batch with `_` in its name, as a nightly job's are after a `TRUNCATE`.

**Cost.** A load into a table with times lists the tables once more, and reads one offset if the table is from before the upgrade. There a new file is refused until `--another` is given, if it has fresh rows and yet begins with one that is both expired and from before the upgrade. `GET /v1/tables?versions=true` has one more field. No stored format has changed.

**Way out.** Load each file that may still grow once after the upgrade, which marks its end. Give a copy the former name with `--as`.

**Test.** `load::again::a_file_whose_batches_may_have_expired_since_an_earlier_version_loaded_it_is_refused`, on a folder of 516628f. `rows_that_an_earlier_version_has_loaded_and_that_have_expired_do_not_come_back` has a newer table, and is expected to fail. `a_restored_table_that_has_the_note_of_the_upgrade_keeps_expired_rows_out` is the same with the offset.

**Attack.** An independent check loaded into a folder of 516628f with a token that may only write one table, from pipes, by four rivals at once, in many batches, again after a refusal, and after `TRUNCATE`. No table of a new cluster was taken for old, also after a restart. The offset survived a backup and a restore. Two things broke, and are mended:
a restored table let the rows back although it had that offset, and every load failed if the offset was refused, as in a table that has 65,536 others. Such a load now goes by the table's newest row, which refuses no fewer files.
Another independent check read those two changes, also for a restored table without rows or a floor, and did not break them.

## Closing the rest

Each gap was left because a refusal seemed to leave a sound load no way in. A flag of its own gives that way, so all four are refused now.

- A table with times that is restored from a backup of format 1 or 2 gets the offset `load~old-backup`, and counts as old. Making up `load~upgrade` from the clock was weighed, but a row may be ahead of the clock.
- `--as` and `--another` no longer excuse the doubt. Only `--never-loaded` does.
- Every batch that is not yet saved is checked, also in a known file. So a file whose later batches have expired is refused, and so is a log that grows by a row from before the upgrade and below the watermark.
- A file that is shorter than a removed first batch with a mangled name is refused until `--as` names it.

The first two are in `load::again`, where the expected failure now restores a real backup by febcaf38. The last two have no test of their own.
