# users/load-says-that-deleted-rows-are-there

**Found by** an independent check that worked as a data engineer.

**Showed.** After a `DELETE`, an empty table's rows were said to be there already.

**Cause.** Only the removal of whole batches was known.

**Fix.** Each replayed batch is fetched and counted, with the rows that updates have moved. So a repeated load now receives about as much as it sends.

**Test.** The case, and `load::again::deleted_rows_are_not_said_to_be_there_and_updated_ones_are` in `end_to_end`.
