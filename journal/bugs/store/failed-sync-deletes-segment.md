# store/failed-sync-deletes-segment

**Showed.** One failed sync of a folder, after a segment was written anew without its expired batches, cost a single node 20,000 rows.

**Cause.** The account kept the old outline. The next read found another number of batches in the file, took it for lost, and deleted it.

**Fix.** The file is [set aside](read-error-deletes-segment.md), and put back by its own outline once its name has been synced.

**Test.** `doubts::an_error_at_any_step_of_a_rewrite_after_an_expiry_loses_nothing`, in the store's suite.

**Cost.** None.
