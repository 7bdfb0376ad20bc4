# promises/load-guesses-the-hour-of-a-sorted-file

**Found by** an independent check of the promises.

**Showed.** A sorted file with gaps had a reading an hour off.

**Cause.** Two equal times passed for the clocks' jump.

**Fix.** They do so only in a series whose readings are an hour or more apart.

**Test.** The case, and `the_order_settles_a_night_forwards_and_backwards_or_not_at_all`.
