# A repeated scan of a wide table outgrew its node

**Found by** an independent check of the changes to scans. No release had it at this size.

**Showed.** With 1,200 columns and batches of 4,000 rows, the ninth scan of one column took 25 s, and the node 1.4 times its memory. Release 0.6 has a milder form with batches of 1,000 rows.

**Cause.** [Runs of the log](../../scans-of-young-rows.md) were weighed by rows and compressed bytes. A block is made of all columns, and several scans could each make one at once.

**Fix.** A run is weighed by its columns too, as a segment's block is, and its limit follows the node's memory. A node makes one at a time. Batches of very wide tables are read one by one.

**Test.** `keyed::scans::a_scan_makes_no_block_of_batches_with_very_many_columns`.

[A long text that all rows repeat](repeated-long-text-stalls-a-scan.md) had escaped that weight.
