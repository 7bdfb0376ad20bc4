# looks/erased-customer-bars-other-bills

**Showed.** After one customer was erased from a keyed table, the earlier bill of another, with `WHERE r.meter = 1`, was a 410.

**Cause.** A short joined table was read whole, erased row and all. And a `DELETE` that had picked its keys by another column left no criterion.

**Fix.** Past an erasure, [the filter is carried across the join](../../provisional-gaps.md#a-joined-customer). A list of keys has the key as its criterion.

**Test.** The case, and `gaps::an_erased_customer_bars_no_other_bill` in the node's `queries`.
