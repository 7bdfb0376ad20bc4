# history/batch-saved-yet-refused

**Showed.** A batch was committed, the answer was lost, and the table was dropped. The request got a 404, or saved the batch again in a table that had taken the name.

**Cause.** The refusal of the second try was taken for the verdict on the first.

**Fix.** A refused commit looks for its own attempt, also in a dropped table, and is confirmed if it is there. The gateway counts the ticks that it sends again, and a worker knows whether a gateway that it asked has not answered. A refusal after either is given as a 503, since the outcome is unknown. That covers retractions and replacements too.

**Test.** `resending::a_batch_that_was_saved_is_not_saved_again_in_a_table_that_has_taken_the_name` in the ingest crate's `stories`.

**Cost.** During a failover, a request that would be refused may get a 503 first.
