# overload/abandoned-batches-keep-all-others-out

**Found by** an independent check of [the queue of refused batches](corrections-starve-largest-live-batches.md), which had caused it.

**Showed.** Sixteen producers went on to their next batch after each 429. None was saved for over a minute, though nothing was left to resolve.

**Cause.** All the room was held for batches that never came back, and each newcomer became one of them.

**Fix.** At most half of the room is held.

**Test.** The case, and `refused_batches_hold_half_of_the_room`.
