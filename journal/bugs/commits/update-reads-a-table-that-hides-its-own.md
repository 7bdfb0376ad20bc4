# commits/update-reads-a-table-that-hides-its-own

**Found by.** An independent check.

**Showed.** While a rival made and dropped `a.t`, `UPDATE t` with the path `a, b` added seven of that table's rows to `b.t` in 15 s.

**Cause.** The statement's query named its table as it was written, and was planned under a later catalog.

**Fix.** The query names the schema too.

**Test.** `postgres::stored_values::an_update_reads_no_table_that_has_come_to_hide_its_own` in `end_to_end`.

**Cost.** None.
