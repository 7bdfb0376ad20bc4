# writes/batchwise-update-runs-out-of-memory

**Showed.** On a node of 1 GiB, an `UPDATE` that gives 400,000 narrow rows a text of 1,000 bytes gets a 413 (D10). So does one of a batch whose first 100 rows have 400 KB each. `02dc40cf` carries out both.

**Cause.** In `crates/node/src/writes/batchwise.rs`, `changes_among` holds a chunk's whole result, and `cut_for_queries` cuts by rows and not by bytes.

**Fix.** Batches are cut by bytes, and an update that is still too large begins again as a stream.

**Test.** The case.
