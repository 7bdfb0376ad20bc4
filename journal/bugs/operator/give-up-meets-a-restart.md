# operator/give-up-meets-a-restart

**Found by** an independent check of the backups.

**Showed.** `cluster give-up` ended with "partition 0 is on the move" if it ran just after a worker's start, as its runbook has it. That also failed `tools/backup-forgets-losses` once in 75 runs.

**Cause.** A start begins a new epoch of the worker's partitions. The search for lost batches rightly distrusts inventories from before that, but it then failed, and the command tries once.

**Fix.** The search begins again when its partition has changed, up to eight times. That serves the listing, the give-up and the search for predecessors, for every client. It costs nothing otherwise.

**Test.** The case, and `a_holder_that_starts_during_the_search_for_lost_batches_is_asked_again`.
