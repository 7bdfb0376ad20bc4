# ledger/resend-drops-an-unexpired-row

**Showed.** An independent check of [floors](../../floors.md) found it. In a table that expires by row, a late batch was saved after one floor. The retention shrank and grew again, and the batch was given up. Sent again, it lost a row that had never expired, and `expired_rows` counted it (D89, P9). `02dc40cf` would not have taken that row at all.

**Cause.** The ledger kept the identities from before the last floor, and only the highest floor.

**Fix.** The ledger keeps the identities from before each floor that is higher than all later ones. Its refusal need not say which floor holds: the node cuts the batch at each floor from the lowest up, until the ledger takes it. What remains of a loaded batch counts as reaching to the end of its file, since its rows no longer tell its positions.

**Test.** The case, and `given_up::a_resent_batch_is_cut_only_by_later_floors` in `queries`.

**Cost.** Up to 16 maps of identities for a table in place of one. Beyond 16 ever lower floors, the oldest two count as one.
