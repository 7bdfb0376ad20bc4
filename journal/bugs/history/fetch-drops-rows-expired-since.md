# history/fetch-drops-rows-expired-since

**Showed.** An independent record of requests had a fetch at an earlier snapshot answered with fewer rows than that snapshot held. The differential test recomputes partial answers from such fetches, so this is the likely cause of its one failure, in `nearly_identical_queries_each_get_their_own_answer`.

**Cause.** A fetch filtered by today's watermark, and did not find the parts that had expired whole.

**Fix.** It asks [what has expired](../../expired-times.md) since its snapshot, and is a 410 if that meets the batch's times. A part that is gone may have had any times. A fetch of the present begins again if an expiry overtakes it.

**Test.** The case, and `expiry::a_fetch_lacks_no_row_that_has_expired_since` in the node's `queries`.

**Cost.** At a snapshot that has lost rows, a batch that was never saved is a 410 too, since expired identities are forgotten.
