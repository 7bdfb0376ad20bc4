# connectors/load-goes-past-a-broken-check

**Showed.** An independent check of the connectors loaded a file with a row that breaks a `CHECK`. Later batches were saved, so the mended file was refused.

**Cause.** Only the gateway evaluated `CHECK`s, while later batches were on their way.

**Fix.** `load` evaluates them on each new batch before anything after it is sent, and names the line.

**Test.** The case, and `load::altered::nothing_is_saved_beyond_a_row_that_breaks_a_check` in `end_to_end`.
