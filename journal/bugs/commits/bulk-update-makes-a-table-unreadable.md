# commits/bulk-update-makes-a-table-unreadable

**Found by** an independent check of commits.

**Showed.** After an `UPDATE` of a million rows and 3,000 small batches, every count timed out.

**Cause.** The marks of one snapshot made a page that was larger than the cache, and it was decoded again for every batch in its span.

**Fix.** The cache keeps the list of the batches that a page has marks for, and no other batch loads it. The marks of other snapshots no longer share such a page. See [the design](../../resolver-backlog.md).

**Test.** `the_marks_of_a_bulk_update_are_not_read_for_each_other_batch`.

**Cost.** None. The format is the same, and existing pages gain too.
