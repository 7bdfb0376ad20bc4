# retention/dateless-row-cannot-be-updated

**Showed.** In an independent check of the core, an `UPDATE` got a 400 if the time column was a `DATE` and a row had none. No release had this.

**Cause.** The search for a row's lifetime built a query that it did not need, with the end of time as a date.

**Fix.** That query is built only when it is run.

**Test.** The case, and `lifetimes::a_row_without_a_date_is_updated` in the node's `queries`.
