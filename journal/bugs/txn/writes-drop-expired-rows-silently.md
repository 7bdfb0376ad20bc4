# txn/writes-drop-expired-rows-silently

**Showed.** In a keyed table with a retention of 30 days, an `INSERT` of one recent row and one of 90 days said `INSERT 0 2`, and the table had one.
An `UPDATE` that moved a row's time beyond the retention said `UPDATE 2`, and that row was gone. There was no error and no notice.

**Cause.** Such rows never count. A batch's reply says how many there were, but the staging of a statement's rows ignored that number.

**Fix.** A statement that writes such a row fails with `expired`, and changes nothing.

**Test.** The case, and `stories/keys.rs` in the ingest crate.
