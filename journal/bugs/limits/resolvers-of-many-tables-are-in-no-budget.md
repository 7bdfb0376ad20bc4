# limits/resolvers-of-many-tables-are-in-no-budget

**Found by** an independent check of the limits. Its lines of code are those of release 0.6.

crash or hang · unusual use · P42, P45, P51

**Showed.** One client sends each of 48 keyed tables a batch of 3 MB, and then the same keys again. A node takes 895 to 1,097 MiB, with a `memory_bytes` of 256 MiB. With 16 tables it takes 497, and without keys 109. That was so in 2 of 2 runs.

**Cause.** By reading, crates/store/src/resolver/mod.rs:149 runs each shard's step on the disk lane, which has no bound on threads. step.rs:62 gives each shard the whole budget of masks for its elections, filters and sorts. A step also lists all suspects of a tile before it looks at that limit (step.rs:95), and a copy is one tile. Backpressure is by shard, too.

**Fix.** Every chore waits for a grant from the node's pool, long steps in one line and all else in another ([the design](../../limits-of-the-resolver.md)). A tile is shown some rows at a time. The least share of each allowance shrinks with the number of shards, and the lists of recent changes have an allowance too. A node now takes 113 MiB. Only two long steps run at once, so many tables that are corrected together take turns.

**Test.** The case, and `keyed::limits::a_step_takes_its_memory_from_the_pool_of_the_node`.
