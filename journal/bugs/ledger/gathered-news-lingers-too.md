# A replica could hear of a commit more than a second late

*No release had this.*

**Showed.** `a_burst_of_deltas_may_overtake_the_first_of_its_stream` failed in `7c508f85`, and in 3 of 70 runs once that work was back. Its bytes were right each time.
A second after the last acknowledgement, one replica held 39 of 42 batches. We first suspected the streams, after which the test is named.

**Cause.** Batches gathered for 500 ms at the gateway, and their page then lingered for up to 400 ms more. With messages that take up to 80 ms, that passed the second within which a replica should know.

**Fix.** A gathered page never lingers. It is [made](../../../crates/ledger/src/feed.rs) when something leaves for the worker that it can go with, and after 700 ms at the latest.
That also spares packets, since a page that lingered was stale when it left, and was soon followed by another.

**Tests.** That test, unchanged, and `batches_gather_for_a_worker_unless_someone_waits_or_it_has_missed_a_copy`, whose limit is now 700 ms.
