# A long text that all rows repeat stalled a scan

**Found by** an independent check of the changes to scans. No release had it.

**Showed.** Each of 200 batches has one text of 60 KB in all its 2,000 rows. One of several scans of another column took 2 to 3 s, where the others took milliseconds.

**Cause.** A scan makes a block of a [run of the log](../../scans-of-young-rows.md), unless a batch has over 64 KB of text. That counted a repeated text once, but the block's check against the digests hashes it for each row.

**Fix.** A batch whose texts, spelled out, take over 256 bytes a row is read by itself. That costs a pass over the codes of its texts, once for each run. The main job's labels are far shorter.

**Test.** `limits/repeated-long-text-stalls-a-scan`, and `keyed::scans::a_scan_makes_no_block_of_batches_that_repeat_a_long_text`.
