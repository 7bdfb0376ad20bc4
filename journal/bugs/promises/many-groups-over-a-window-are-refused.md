# promises/many-groups-over-a-window-are-refused

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · unusual use · P22, D13

**Showed.** With 256 MiB, three million groups of a `lag`'s result get a 413, in 2 runs of 2. sql.md allows any number, and they are answered without the window. journal/what-was-in-force.md mentions it.

**Cause.** The first guess was the gateway. It merges the groups that span a window's partitions by the aggregate `combine`, which had no accumulator for many groups, so DataFusion kept an object for each and counted only a part of their memory. That is mended, and the case still failed.
The sandbox that is killed is the worker's. When the groups do not fit the node, it aggregated them there, and DataFusion's merge of its spilled runs takes several times its pool. With one or two measures it just fits.

**Fix.** The worker then sorts the functions' results by the groups' keys, and groups them range by range in the node, as it does after a join. That takes two more sorts, and only where the groups did not fit. Rows with long texts, huge partitions and functions of unknown cost still go through the sandbox. The main job has no such query.

**Test.** The case, and `combine::tests::many_groups_share_one_accumulator_that_knows_its_size` for the gateway. Two million groups behind a filter were also compared once with a plain recomputation.
