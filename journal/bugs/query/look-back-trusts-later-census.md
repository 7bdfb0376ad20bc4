# query/look-back-trusts-later-census

**Showed.** In the simulation of b7bce3e0, seed 5000017, a query `as_of` the snapshot before a `DELETE` counted 21 distinct meters where there were 20, and called that exact.

**Cause.** The gateway checked that the snapshot had not been erased only as the query began. The erasure then began, and a census of keys from after it lacked the meter whose row had been deleted. So the key directory took that meter for private to another partition. A replica that had yet to hear of the erasure still read the old snapshot, and the meter was counted in both. A `GROUP BY` or a window could have split a key in the same way, and a query at the newest snapshot is open to it too if it is slow enough.

**Fix.** The gateway checks the snapshot again each time that it has read the directories, for a merge, a shuffle or a stream. A look back then gets a 410, and any other query begins again at a later snapshot. Two relatives are closed as well: a worker checks after a census, and after it has looked for unregistered keys, that no erasure has reached its dictionary meanwhile.

**Test.** `erasure::a_look_back_trusts_no_census_from_after_an_erasure` in the suite `queries`, which counted 3 for 2. The two relatives were found by reading, and have no test. There is no case, since the erasure must begin between two steps of one query.

**Cost.** A query that an erasure overtakes is refused or begun again a little sooner.
