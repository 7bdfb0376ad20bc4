# An expiry hides an updated row from its retraction

**Showed.** An independent check of the core found it. In a table without a key, one `UPDATE` moved rows 60 days back, and another put them right. Once the wrong times had expired, a retraction of their batch was confirmed and left its row. A replacement was confirmed too, and then the old and the new row both counted (P28, P30).

**Cause.** `MovedRows::list` in crates/ledger/src/moved_rows.rs follows rows by the times of the batches that they have passed through. A listing leaves out the batch of the first update once that has expired, so the search never takes in its times, and passes over the second update. From reading, a give-up of that batch does the same.

**Fix.** If a batch of the listed snapshots may have expired or been given up, the search takes in all the times that such batches can have had. It may then list more updates than it needs.

**Test.** `retention/expiry-hides-an-updated-row-from-its-retraction`, and `a_retraction_follows_a_row_through_an_expired_batch` in the node's `queries`.
