# ledger/ledger-waits-for-a-running-node

**Showed.** Simulation seed 2000001 failed once on `d0e13009`: 60 s after all nodes had been started, the ledger still waited for n3. A test build does not replay its seeds exactly.

**Cause.** n3 was not running. That seed kills it for good, and its partitions go to others. If it then becomes the only member without a vote, voters that restart together wait for it, since the fix of known/only-witness-is-excused. That gives the same message on real processes. The seed itself passed under 24 other schedules, so the cause rests on its story. The first suspect, the wait of empty voters, needs two lost disks, and a storm has one.

**Fix.** A worker that holds no partition is excused, like a voter that has been replaced. `cargo simulate --schedules` now tries a seed under other orders of its tasks, as the test does by chance.

**Test.** The case ledger/ledger-waits-for-a-replaced-worker, and `a_dead_worker_whose_partitions_have_gone_to_others_is_not_awaited`.

**Cost.** If that worker had returned after the voters' disks were copied, and is away again when those are put back, the loss is found only at its return.
