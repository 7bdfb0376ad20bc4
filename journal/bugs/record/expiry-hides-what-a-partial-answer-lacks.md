# record/expiry-hides-what-a-partial-answer-lacks

**Found by** an independent check of the fixes to expiry, which traced one break of P27 in a record.

wrong answer · one fault · P26, P27

**Showed.** A partition was out of reach, and a query with `on_unreachable: partial` read a table's oldest rows and then only newer ones. An expiry fell between the two. The answer counted 6 of 9 rows, and called itself complete. Release 0.6 has it too.

**Cause.** A later fragment follows an expiry if it wants none of the expired rows. What the answer lacks was then counted under that newer watermark, although the first fragment had been read under the older one.

**Fix.** A query that has left a partition out begins again if any of its tables has had an expiry since the attempt began. As for any other, its rows are pinned after two tries. Complete answers pay nothing.

The same mistake hid a loss that expired between two fragments, with no partition away. An answer now names the losses with which its attempt began.

**Test.** The case, `record/missing-leaves-out-batches-that-expire-meanwhile`, `record/expiry-hides-what-was-given-up`, and `expiry::an_expiry_hides_nothing_that_a_partial_answer_lacks`.
