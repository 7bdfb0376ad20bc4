# txn/racing-writes-lose-nothing

**Open.** It is a timeout under overload, and no update is lost. The case holds or is not judged, so it is not in `open-bugs.txt`.

**Showed.** Six transactions at a time updated different rows of a table without a key, all with the same time. At a load of 150 to 400 on 32 cores, a `COMMIT` timed out after 30 s in three of five runs.

**Cause.** From reading: the lock has no queue. A loser pauses at random, and checks each rival's deletion by a query before it asks again, so it can lose again and again.

**Not tried.** Granting the lock in the order of asking.
