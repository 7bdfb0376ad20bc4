# retention/grown-file-revives-expired-rows

**Showed.** An independent check of [floors](../../floors.md) found it by reading. A file's 65,536 rows expired by row, the retention grew, and the table got a 17th column. The file gained five young rows and was loaded again, and a view counted 69,392 old ones. With ten rows it held, since `load` had marked that cut.

**Cause.** The new cut put expired rows into one batch with young ones, and the ledger judged a batch only by its newest row.

**Fix.** Where rows expire one by one, a file's batch is judged by its oldest. The node then saves it without the rows below the floor.

**Test.** The case; retention/resumed-load-revives-expired-rows, whose first load stops at a bad line; and `a_file_that_is_cut_anew_revives_no_row` in the node's `queries`.
