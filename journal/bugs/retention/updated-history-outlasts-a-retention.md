# retention/updated-history-outlasts-a-retention

**Showed.** In an independent check of the core, one `UPDATE` changed 60 days of rows in a table without a retention. The table then got one, and they all stayed.

**Cause.** To save batches, rows of over 32 days all got the longest of their lifetimes.

**Fix.** That is done only beyond 8,192 batches in one transaction.

**Test.** The case, and `lifetimes::a_later_retention_takes_a_row_as_soon_as_its_old_batch` in the node's `queries`.

**Cost.** Such an update costs what it does under a retention. In one run over 3,650 daily batches, that was 0.7 s in place of 0.2 for one meter, and 1.8 in place of 0.9 for all 300.
