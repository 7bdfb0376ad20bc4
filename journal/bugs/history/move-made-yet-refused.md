# history/move-made-yet-refused

**Showed.** A move of an offset took effect, the answer was lost, a rival moved on from there, and the request got a 409.

**Cause.** As in history/batch-saved-yet-refused.

**Fix.** The gateway counts the ticks that it sends again, and a worker knows whether it asked a second gateway. A refusal after either is given as a 503, since the outcome is unknown.

**Test.** `resending::an_offset_that_was_moved_is_not_said_to_be_a_rival_s` in the ingest crate's `stories`.

**Cost.** During a failover, a move that would be refused may get a 503 first.
