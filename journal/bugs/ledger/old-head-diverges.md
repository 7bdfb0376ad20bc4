# ledger/old-head-diverges

**Showed.** A voter that started with an older `head` beside its newest index took old retries for new batches.

**Cause.** Sweeps had deleted records that the replay from that head needed.

**Fix.** The index notes the snapshot of each sweep before it deletes anything. With an older head it counts as damaged, and the state is replayed
from the start or fetched.

**Test.** `a_checkpoint_from_before_the_last_sweep_is_not_replayed`, among the ledger's unit tests.

**Cost.** One value in the index is a few bytes longer.
