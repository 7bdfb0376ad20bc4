# tools/consumer-interrupted

**Showed.** `tallyfold kafka --stop-at-end` got a SIGTERM before it had saved anything, as from a scheduler's time limit, and exited with 0. A next step would have billed from a table that lacked records.

**Cause.** A signal was the normal end of every consumer, also of one whose exit says that the topic is saved.

**Fix.** With `--stop-at-end` it is an error.

**Test.** `offsets::a_consumer_that_is_stopped_before_the_end_of_its_topic_does_not_claim_success`, end to end.

**Cost.** None.
