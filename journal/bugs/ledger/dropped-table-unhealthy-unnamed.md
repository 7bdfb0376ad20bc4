# ledger/dropped-table-unhealthy-unnamed

**Showed.** A dropped table with destroyed batches kept the cluster unhealthy, and nothing named it.

**Cause.** The status had only a number for each partition, and `lost` found only visible tables.

**Fix.** A partition's status has `incomplete_tables`. `lost` and `give-up` find a dropped table, if no visible one of that name has lost anything.

**Test.** `given_up::a_dropped_table_is_named_and_given_up`, in the suite `queries` of `node`.

**Cost.** A field in the workers' reports, and one in `/v1/cluster`.
