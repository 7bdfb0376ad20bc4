# Tracing counts rows and batches twice

**Showed.** After an `UPDATE` of 50,000 rows with 44 MiB, a retraction got a 409 (P28). So did one after a transaction whose two updates each touched the same 2,500 batches. http.md promises 64 MiB and 4,096 batches.

**Cause.** In crates/node/src/writes/origins.rs, `MOST_CHUNKS` counts chunks that hold each row in its old and its new form. `find_copies` takes the transaction's earlier batches off `MOST_HOLDERS`, even if they have the same origins.

**Fix.** Rows and bytes [have no bound](../../retracting-updated-batches.md) any more. That of batches is 16,384, and holds for each statement by itself.

**Test.** The case, and `removals::millions_of_updated_rows_keep_their_batches` in `queries`.

**Cost.** See there.
