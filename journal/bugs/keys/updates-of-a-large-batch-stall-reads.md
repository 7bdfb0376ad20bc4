# A page of marks is read for each key

**How it showed.** On a node of 1 GiB, one `UPDATE` of a batch of 150,000 rows left the table without answers for 20 s, and a second for 150 s. Before point reads each took 0.4 s. No release has this.

**Cause.** A point read asks for the marks of its one key. The marks of a batch share a page, and a page that outgrows the cache was decoded again for every key.

**Fix.** A search holds the marks that it has loaded until it turns to another unit or copy, as the scan before it did. So does the reader of kept rows.

**Tests.** `keys/updates-of-a-large-batch-stall-reads`, and `a_page_of_marks_that_outgrows_the_cache_is_not_read_for_each_key`, which counts the bytes that are read.
