# promises/many-groups-over-a-window-are-refused

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · unusual use · P22, D13

**Showed.** With 256 MiB, three million groups of a `lag`'s result get a 413, in 2 runs of 2. sql.md allows any number, and they are answered without the window. journal/what-was-in-force.md mentions it.

**Cause.** The gateway merges the groups that span a window's partitions by the aggregate `combine`, which had no accumulator for many groups. DataFusion then keeps one object for each group and measure, and counts only a part of their memory, so the sandbox was killed before it spilled. The same groups over a plain `LIMIT` were answered, which showed that no shuffle was needed.

**Fix.** `combine` keeps the states of all groups in one table, as the other aggregates do, and spills in time. Joins that aggregate before they send use it too. The main job has no such query.

**Test.** The case, and `combine::tests::many_groups_share_one_accumulator_that_knows_its_size`.
