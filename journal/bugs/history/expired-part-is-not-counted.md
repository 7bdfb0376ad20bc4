# history/expired-part-is-not-counted

**Showed.** Once each in seeds 305188 and 155755 of an independent check. A keyed batch had three rows, one of them 25 s old under a retention of 20 s. Its reply had `rows` 3 and no `expired_rows`, but the listing of its snapshot had one part of two rows. No answer was wrong.

**Cause.** The reply counted the rows below the limit that the node knew when it read the batch. If the limit rose before the commit, the ledger left an expired part out, or took rows that could never count, and said only that the batch was saved.

**Fix.** The ledger calls a keyed commit stale if any of its rows is below the limit. The node then routes the batch again under the new limit, and counts by that. An outcome that carried the count was not built, since a resent commit is answered from the record, which lacks it.

**Test.** `years::a_reply_counts_rows_that_expire_on_the_way`.
