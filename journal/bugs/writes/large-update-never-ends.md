# writes/large-update-never-ends

**Showed.** An `UPDATE` of one district's day, 1.7 million rows, did not end in 90 s beside the usual corrections. Without them it took 37 s, and held live batches for 23 s.

**Cause.** One correction of any of its keys made it begin again. And its check read all its keys again, the second time under the lock.

**Fix.** It [redoes only the changed keys](../../redoing-keys.md), which it finds from the changes themselves. Readers still wait for some seconds after the commit, while its rows are resolved.

**Test.** `redoing::*` in `queries`, the simulation from seed 41,000,000, `cases/writes/large-update-redoes-changed-keys.py` and `benchmarks/large-update-never-ends.py`.
