# users/barrier-stops-merged-and-moved-conditions

**Showed.** A supplier's `WHERE name::INT > 0` failed with another supplier's name in the message, beside `merged` or over a view with a retention. `merged(kwh, 1.0)` of a view's median gave the largest hidden reading. Beside `unnest` or `LATERAL`, an overflow told whether a hidden value passed a bound.

**Cause.** Two more rewrites move a reader's expressions down the plan, and neither knew the barrier's mark: the one that makes a single aggregate of a view and its reader's steps, and the one that filters before a lateral subquery.

**Fix.** The first stops at the mark, so `merged` is refused through a barrier. The second passes it only with what is leakproof. Its cost was not measured: a reader's coarser grouping of a lasting view is no longer one aggregate with the view's own.

**Test.** The case.
