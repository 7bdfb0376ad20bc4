# connectors/kafka-stops-at-a-views-refusal

**Showed.** An independent check of [the trial of new rows](../known/failing-view-stops-expiry.md) sent one record on which a view divides by zero. The consumer exited at every start, despite its dead letter table. No release had this.

**Cause.** It tried only `CHECK`s itself, and took any other `bad_row` for fatal.

**Fix.** It halves a batch that a view refuses, and treats the lone record as a bad one.

**Test.** The case, and `a_record_that_a_view_refuses_is_a_dead_letter` in the Kafka suite.
