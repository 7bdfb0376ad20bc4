# pairs/erasure-bars-other-months-and-meters

**Open.** P20 allows a 410 only if an erasure has removed what the query needs. Once a meter with rows in January and March is erased, a look back at February is refused, and so is one at another meter of its district.
So one erased customer of long standing ends the repeating of all earlier bills, unless they name another `cluster_by` value. In a keyed table that helps only if `cluster_by` is in the key. No answer is wrong.

**Cause.** The ledger keeps one [gap](../../looking-back.md) for a removal, from its first time to its last. It keeps no meter, since that is what was to be forgotten.

**Tried.** Gaps now know their `cluster_by` values, which at first they did only if the `WHERE` named them. To tell that a meter is not the erased one, without keeping that one, was not tried.

**Test.** The case `pairs/erasure-bars-other-months-and-meters` is expected to fail.
