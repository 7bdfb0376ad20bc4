# overload/waiting-queries-keep-others-out

**Showed.** With a partition or a region out of reach, lookups that needed neither got a 429. A flood of lookups did the same to dashboards, and the other way round.

**Cause.** All statements shared a gateway's 256 places, and one that waited for a partition or a leader kept its own.

**Fix.** Lookups have [places](../../../crates/query/src/gateway/places.rs) of their own. A statement that can only wait moves to the waiting ones of its kind, of which there may be four times as many.

**Test.** The case, `lookups_and_dashboards_have_their_own_places` and `a_query_that_waits_for_a_partition_holds_no_place`.
