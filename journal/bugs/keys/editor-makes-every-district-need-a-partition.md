# keys/editor-makes-every-district-need-a-partition

**Showed.** With one region of three away, all 251 dashboards of districts that had no row there waited for its return: `REGIONS=1 partition-away-holds-others.py`.

**Cause.** A commit lists at most sixteen values of `cluster_by`. An editor's part has a few rows of each district of its partition, so one such part left the shard's zone map with "any" for good. The line of scans, which had been blamed, was not the cause: `EXPLAIN ANALYZE` showed that the dashboards asked for the lost partitions.

**Fix.** A keyed table's part [lists up to 1,024](../../../crates/ingest/src/intake/value_lists.rs), within an allowance of ten values a second for each shard and sender. To list them always would, by arithmetic, add more than half to a topic's bytes. A shard that has "any" already keeps it.

All 251 then succeeded, with a median of 200 ms. Six took over 2 s, and the longest 5.4, so the script's mark was missed. That is one run on five cores, of which other programs used two.

**Test.** `an_editor_s_many_values_leave_each_shard_with_only_its_own`, and `an_editor_is_always_listed_and_a_topic_only_at_first`.
