# users/computed-year-gains-sixteen-places

**Showed.** An independent check of the fix for [rounded rows](computed-column-rounds-later-rows.md) stored a year by `CREATE TABLE AS`. As a text it had 16 places, so a join on it found nothing. The square of a stored sum overflowed.

**Cause.** Every computed decimal had become a plain `NUMERIC`, and a product of two of those kept 20 places and only 18 digits before them.

**Fix.** A field of a time keeps its places, also through sums and products with integers. A sum or a rounded value stays a plain `NUMERIC`: a long text is a lesser harm than a later row that is rounded. Their product [was mended later](square-of-a-stored-sum-overflows.md).

**Test.** The case, and `writes.slt` in the node's `queries`.

**Cost.** None.
