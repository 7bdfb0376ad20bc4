# limits/deletions-of-many-meters-outgrow-their-cache

**Found by** an independent check of the resolver's limits. Release 0.6 has it too.

broken promise · plain use · P44, D76

**Showed.** With a hundred meters in each `DELETE`, on 60 million rows and 256 MiB, the first twelve statements took 1.2 s of CPU each and the 26th 11.5 s. Every scan paid the same until the erasure.

**Cause.** The [joined masks](waiting-deletions-outgrow-their-cache.md) fill their cache at a million deleted rows. A tile whose mask was evicted had each waiting deletion tried on it in a pass of its own.

**Fix.** Deletions that read the same columns of the same batches take one pass together. That alone passed the case, but a profile had 55% of the time in their tests, each of which still saw every meter. So each value is [looked up once](../../../crates/store/src/masks/any_of.rs) among the keys that they name, and is tried only by those that name it. A deletion that names no keys is still tried on every value, and erasure is no sooner than it was. The main job deletes nothing, and pays nothing.

**Test.** The case, and `masks::any_of::tests::it_agrees_with_its_conditions_and_tries_each_only_on_the_values_that_it_names`.
