# fleet/last-living-gateway-retires

**Showed.** An independent check of operations retired the only living gateway while the other two were dead. It left, and no node answered queries.

**Cause.** Dead members counted as successors, and the removal waited only for partitions and the vote.

**Fix.** A retiring gateway is removed only while another one is up that stays.

**Test.** The case, and `the_last_living_gateway_stays_until_another_is_up` in the ingest crate.

**Cost.** None.
