# retention/load-revives-rows-after-an-added-column

**Showed.** An independent check of [floors](../../floors.md) found it. A file's 100,000 rows expired from a table of 16 columns. The retention was made longer, a column was added, and the same `load` was run again. It added 38,320 rows, and a lasting view counted 138,320 (P56, P33, P64). `02dc40cf` adds none.

**Cause.** `load` marks only irregular cuts, and beyond 16 columns the regular ones move with the table's width. The second batch then has the seq 61,680 and not 65,536, which the ledger takes for a late batch.

**Fix.** For a file, the ledger notes the positions of all of a batch's rows, and refuses a batch below the floor that overlaps any. That also covers the cut which an earlier, shorter copy of the file marks.

**Test.** The case, and `a_file_is_known_by_its_rows_wherever_it_is_cut` in the ledger's rules.
