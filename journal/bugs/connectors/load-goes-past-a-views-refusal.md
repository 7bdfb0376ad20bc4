# connectors/load-goes-past-a-views-refusal

**Showed.** An independent check of clients loaded 131,100 rows, on one of which a lasting view divides by zero. No line was named, and the batch after it was saved. With that row deleted the file was refused as shrunk, so 65,535 rows were left out, and `--as` would double the others. No release had this.

**Cause.** `load` tries only `CHECK`s itself. The gateway tries the view while later batches are on their way.

**Fix.** In a table with a lasting view each new batch waits for the one before, which costs such loads their parallel saves. A refused batch is halved until its row is found, and that line is named. A view that is made during a load is not heeded.

**Test.** The case, and `nothing_is_saved_beyond_a_row_that_a_view_refuses`.
