# retention/long-fold-is-begun-again

**Showed.** In an independent check of the fixes to queries, 5 million rows in 256 MiB had not expired after 420 s under three views, and `problems` was empty.

**Cause.** The leader could not tell a long fold from a lost call. It cancelled each try after 15 s and then twice as long, and a new leader began at 15 s again. One part that failed, as when an erasure overtook its scan, also cost all others. Only errors that cannot pass were named.

**Fix.** [Calls are repeated and join the work, and watchdogs name what is held up](../../background-work.md).

**Test.** The case, and `a_fold_of_minutes_is_begun_once_and_named` and `work_that_dead_workers_hold_up_is_named` in the node's `queries`.
