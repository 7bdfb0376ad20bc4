# store/hearsay-outvotes-more-rows

**Showed.** Two holders had a trimmed batch without a row that belonged in it, both on [hearsay](hearsay-outvotes-the-right-copy.md). The third had the only right copy, and gave it up for theirs.

**Cause.** The rule against [a copy with erased rows](old-fingerprints-equal.md) asked for two equal copies, and not for two votes. If just one of them was hearsay they did not pass for equal, and the difference went unnoticed.

**Fix.** It takes two votes. An emptied copy has none here, since it is taken on one holder's word and leaves no mark. If two holders agree on fewer rows without them, the third keeps its copy and is in dispute.

**Test.** `proofs::copies_that_may_repeat_each_other_do_not_outvote_one_with_more_rows` in the stories of ingest.

An independent check tried to bring a sound replica into this dispute, by [random stories](overtaken-audit-corrects-nothing-wrong.md) in which the others emptied batches first or were marked as hearsay, and failed.

**Cost.** Such a replica answers nobody, and the cluster is not healthy, until an operator decides. The two others go on answering, since a holder that sees more rows elsewhere takes that for no contradiction.
