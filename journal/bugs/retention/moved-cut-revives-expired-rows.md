# retention/moved-cut-revives-expired-rows

**Showed.** A variant of [grown-file-revives-expired-rows](grown-file-revives-expired-rows.md) showed it in a table that expires by batch, with no change of retention, and on `02dc40cf` too. 3,856 expired rows came back. It needs a load that ended exactly at a regular cut, as an interrupted one does, and a table that has since grown beyond 16 columns.

**Cause.** `load` marks only irregular cuts, and the regular ones move with a wide table's width. The expired rows then share a batch with young ones, which is taken whole.

**Fix.** `load` marks every cut in a table with a column of times, which costs one more commit for each batch. Earlier releases left no such marks. So a file that was begun before is also cut wherever a former width had its regular places. The ledger could refuse a batch that overlaps rows which it has noted, but `load` would pass over it as too old and lose the young rows.

**Test.** The case, `upgrades/moved-cut-revives-earlier-rows`, and the two tests `expired_rows_stay_away_when_…`.
