# record/missing-times-are-too-wide

**Open.** The bound is never too narrow, and the counts are right.

**Showed.** A partial look back that lacks one row of January names times through June. A partial answer also names times that have expired.

**Cause.** They are those of the shard's zone map, which only grows. Exact ones would take a reading of every epoch of the shard for each partial answer, and a sealed epoch's manifest is on the very partition that is missing.

**Test.** The case.
