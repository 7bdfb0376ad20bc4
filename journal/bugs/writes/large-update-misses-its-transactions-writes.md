# writes/large-update-misses-its-transactions-writes

**Showed.** A transaction raised a price from 10 to 12, and ran `UPDATE t SET cents = wh * (SELECT price FROM tariff)` on 300,000 rows without a key. All got the old price (P37). `02dc40cf` uses the new one.

**Cause.** Since `36ace8aa`, `changes_among` in `crates/node/src/writes/batchwise.rs` leaves the transaction's rows and removals out of its query, for every table.

**Fix.** That of [its twin](large-update-reads-a-part-of-its-table.md).

**Test.** `tests/promises/cases/writes/large-update-misses-its-transactions-writes.py`
