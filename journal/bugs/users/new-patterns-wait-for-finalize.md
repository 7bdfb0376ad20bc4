# upgrades/new-patterns-wait-for-finalize

**Showed.** During an upgrade, `DELETE … WHERE to_char(ts, 'D') = '1'` was confirmed, and three nodes then counted 1, 2 and 2 rows. A `CHECK` or a lasting view with that pattern made the earlier nodes refuse their table's batches.

**Cause.** New functions waited for version 12, but new patterns did not. A replica takes a deletion's condition that fails for false.

**Fix.** They wait too. The first fix looked only at timestamps, and the case found that a date reaches `to_char` unconverted.

**Test.** The case, which also demands that the former patterns are still taken.
