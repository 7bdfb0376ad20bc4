# query/partial-look-back-differs

**Mended.** [A fetch dropped expired rows](../history/fetch-drops-rows-expired-since.md), which spoils just such a recomputation.
The case record/partial-look-back-differs shows that without a race. On `02dc40cf` the look back rightly counts 8 rows, and its parts give 4 after the next expiry; now their fetch is a 410, and the fuzzer does not judge.
That fits the report below, where the answers have values that the recomputations lack and a repeat gets no answer. The failing run itself cannot be replayed.
`expiry::a_partial_look_back_has_the_rows_of_its_fetched_parts` in the node's `queries` holds both to each other.
The same test later failed in 1 of 20 runs with a `version_column`. By reading, its model of a keyed `DELETE` was out of date, which `d17483dc` mends.

**Showed.** `faults::nearly_identical_queries_each_get_their_own_answer` failed in one of three runs of all tests, on `f506ed5c`, whose code is that of `efefb4a8`. The test is unchanged.
While a partition was dead, partial answers about a keyed table with a retention of 8 s differed from the recomputation. These are the first lines of each reported difference.

```text
BROKEN Exact: after 19.5 s, Variance of Kwh for ["Altona","2027-01-08T22:00:00Z"] is 0.3934371828932521, not null, and without the cache there is no answer
  query:   SELECT district AS c0, date_bin('900 seconds', ts, TIMESTAMP '1970-01-01') AS c1, var_samp(kwh) AS c2, max(ts) AS c3 FROM packed GROUP BY district, date_bin('900 seconds', ts, TIMESTAMP '1970-01-01')
  options: Some(Partial), as_of Some(192)
  table:   (kwh DECIMAL(12,3), mark INT, voltage DOUBLE PRECISION, source INT, district TEXT, audited BOOLEAN, meter BIGINT, serial BIGINT, ts TIMESTAMP, tariff TEXT, PRIMARY KEY (meter, ts)) WITH (cluster_by = 'district', retention = '8 seconds', time_column = 'ts')
BROKEN Exact: after 19.6 s, Variance of Kwh for ["Altona","2027-01-08T22:00:00Z"] is 0.37873705492636806, not null, and without the cache there is no answer
  query:   SELECT district AS c0, date_bin('900 seconds', ts, TIMESTAMP '1970-01-01') AS c1, var_samp(kwh) AS c2, max(ts) AS c3 FROM packed WHERE ts >= '2027-01-08T22:00:00Z' AND ts < '2027-01-08T23:00:00Z' GROUP BY district, date_bin('900 seconds', ts, TIMESTAMP '1970-01-01')
  options: Some(Partial), as_of Some(203)
  table:   (kwh DECIMAL(12,3), mark INT, voltage DOUBLE PRECISION, source INT, district TEXT, audited BOOLEAN, meter BIGINT, serial BIGINT, ts TIMESTAMP, tariff TEXT, PRIMARY KEY (meter, ts)) WITH (cluster_by = 'district', retention = '8 seconds', time_column = 'ts')
BROKEN Exact: after 20.0 s, Percentile(0) of Kwh for ["Altona","2027-01-08T22:00:00Z"] is "-0.406", not "0.000", and without the cache there is no answer
  query:   SELECT district AS c0, date_trunc('hour', ts) AS c1, percentile_disc(0) WITHIN GROUP (ORDER BY kwh) AS c2, approx_count_distinct(meter) AS c3, max(kwh) AS c4 FROM packed WHERE ts >= now() - interval '3600 seconds' GROUP BY district, date_trunc('hour', ts)
  options: Some(Partial), as_of Some(222)
  table:   (kwh DECIMAL(12,3), mark INT, voltage DOUBLE PRECISION, source INT, district TEXT, audited BOOLEAN, meter BIGINT, serial BIGINT, ts TIMESTAMP, tariff TEXT, PRIMARY KEY (meter, ts)) WITH (cluster_by = 'district', retention = '8 seconds', time_column = 'ts')
```

**Suspects.** The check may misjudge which rows had expired, or which the partial answer lacked. In the engine, the newest code on this path is the cache of a tile's losers, and looks back past erasures.

In the same run `deltas::a_burst_of_deltas_may_overtake_the_first_of_its_stream` found 124 of 126 copies after its one second. A replica may now take 0.9 s to learn of a missed copy, which is the likely cause. That test is unchanged too.
