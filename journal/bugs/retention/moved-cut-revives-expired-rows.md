# retention/moved-cut-revives-expired-rows

**Showed.** A variant of [grown-file-revives-expired-rows](grown-file-revives-expired-rows.md) showed it in a table that expires by batch, with no change of retention, and on `02dc40cf` too. 3,856 expired rows came back. It needs a load that ended exactly at a regular cut, as an interrupted one does, and a table that has since grown beyond 16 columns.

**Cause.** `load` marks only irregular cuts, and the regular ones move with a wide table's width. The expired rows then share a batch with young ones, which is taken whole.

**Fix.** Open. The ledger could refuse a batch that overlaps rows which it has noted, but `load` would pass over it as too old and lose the young rows. `load` would have to mark every cut, or cut at places that no width moves.

**Test.** The case, which CI expects to fail.
