# tools/restore-dot-producer

**Showed.** A batch of the producer `..` made every backup impossible to restore.

**Cause.** The name stood in a URL's path, where it was folded away.

**Fix.** A restore sends names in the query or the body, for offsets too, and `verify` names the producer in the query.

**Test.** `backup::mishaps::a_producer_that_a_url_would_fold_away_is_restored_and_verified`, end to end.

**Cost.** None.
