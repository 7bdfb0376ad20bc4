# intake/kafka-ends-before-committed-records

**Showed.** An independent check of the ways in ran `--stop-at-end` beside an open transaction, and it ended without 100 committed records behind that.

**Cause.** Its goal was each log's last stable offset.

**Fix.** The goal is each log's real end.

**Test.** The case, and `the_end_of_a_topic_lies_behind_its_open_transactions` in the Kafka suite.

**Cost.** It waits for open transactions, and says so.
