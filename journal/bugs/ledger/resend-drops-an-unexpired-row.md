# ledger/resend-drops-an-unexpired-row

**Showed.** An independent check of [floors](../../floors.md) found it. In a table that expires by row, a late batch was saved after one floor. The retention shrank and grew again, and the batch was given up. Sent again, it lost a row that had never expired, and `expired_rows` counted it (D89, P9). `02dc40cf` would not have taken that row at all.

**Cause.** The ledger keeps the identities from before the last floor, and only the highest floor.

**Fix.** Open. It needs the identities from before each floor, and a refusal that tells the node which floor holds. Until then, the row is taken under a new identity.

**Test.** The case, which CI expects to fail.
