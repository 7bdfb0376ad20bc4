# looks/keyed-retraction-bars-other-districts

**Showed.** With `PRIMARY KEY (meter_id, ts)`, an erased retraction or replacement barred every district of its partition. So did any removal of rows in over 16 districts, or of a district's last row.

**Cause.** The replicas read the districts off the batch's zone map. That lists only 16, and says nothing of the versions which the batch had superseded. A gap that had to forget one value forgot all.

**Fix.** The replicas [scan the rows and search for their other versions](../../provisional-gaps.md#keyed-tables), and a gap [keeps the values that remain](../../provisional-gaps.md#a-district-without-rows). Keyed tables and emptied districts need version 12.

**Test.** The case, `replacement-bars-other-districts`, `wide-batch-bars-other-districts` and `emptied-district-bars-the-others`; the stories of `gaps` in the node's `queries`.
