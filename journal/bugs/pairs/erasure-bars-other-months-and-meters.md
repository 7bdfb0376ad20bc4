# pairs/erasure-bars-other-months-and-meters

**Showed.** Once a meter with rows in January and March was erased, a look back at February was refused, and so was one at another meter of its district. So one erased customer of long standing ended the repeating of all earlier bills. No answer was wrong.

**Cause.** The ledger kept one gap for a removal, from its first time to its last. It keeps no meter, since that is what was to be forgotten.

**Fix.** From version 11, a gap has up to 32 spans of time, and the columns that its `DELETE` went by. [A row that has survived it](../../looking-back.md#past-an-erased-meter) then clears its meter.

**Test.** The case, and `years::an_erased_meter_bars_no_other` with the two stories after it, in the node's `queries`.

**Cost.** Up to 600 bytes more for each of a table's 512 gaps. A look back that names meters makes one more query. Removals from before `finalize` bar as much as they did.
A query is still refused if it names its meters only in pairs with another column, or beside a NULL.
