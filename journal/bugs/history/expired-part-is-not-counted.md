# history/expired-part-is-not-counted

**Open.** No answer is wrong, and no row within the retention is lost.

**Showed.** Once each in seeds 305188 and 155755 of an independent check. In the first, a keyed batch had three rows, one of them 25 s old under a retention of 20 s. Its reply had `rows` 3 and no `expired_rows`, but the listing of its snapshot had one part of two rows. The second lacked one row of eight, and one was as old.

**Cause.** Not proven. By reading, the ledger leaves out a part that is below the watermark when it commits, and the reply counts only the rows that the node itself had left out under the watermark that it knew.

**Tried.** A part that expires after its commit does not cause it: the listing of that snapshot is then unchanged or a 410. There is no case.
