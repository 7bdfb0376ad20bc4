# txn/racing-writes-lose-nothing

**Showed.** Six transactions at a time updated different rows of a table without a key, all with the same time. At a load of 150 to 400 on 32 cores, a `COMMIT` timed out after 30 s in three of five runs. No update was lost.

**Cause.** The lock had no queue. A loser paused at random, and checked each rival's deletion by a query before it asked again. So the longer it had waited, the slower it was to ask.

**Fix.** The ledger keeps the requests that it has turned away, and grants a lock only to the oldest of those that want the same rows. A waiter watches its own replica, and so asks twice in all.
A request whose turn it has been for two seconds is taken for a dead gateway's, and is removed with all the others of that gateway.

The queue alone was not enough: the case still timed out, on a debug build at a load of 180. Probably a check of several rivals then outlasted the two seconds after which a lock is broken.
Both removals are mostly short lists of rows, so the gateway now compares the lists, and runs a query only if they share a row or one is no list.
At a load of about 140 a `COMMIT` of that case now takes 68 ms on average, and 137 at most. Its `UPDATE` and `SELECT` take up to 1.4 s.

**Tests.** `commits_get_their_lock_in_the_order_of_asking` and `a_dead_gateway_loses_all_its_places_in_the_queue_at_once`.
