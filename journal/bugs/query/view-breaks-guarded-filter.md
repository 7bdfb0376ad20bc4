# query/view-breaks-guarded-filter

**Showed.** A filter that guards a division failed once a view could serve it.

**Cause.** A scan tries each conjunct on the rows that passed those before it, but all were tried on every cell.

**Fix.** Cells pass the conjuncts one after another too, in rollups and in cached partials. If choosing cells fails even so, the rows are read.

**Test.** `script::rollups_in_step` in the node's `queries` suite.

**Cost.** None.
