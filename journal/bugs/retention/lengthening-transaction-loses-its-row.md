# retention/lengthening-transaction-loses-its-row

**Showed.** An independent check of [floors](../../floors.md) found it. In a table with `expiry = 'row'` and no lasting view, a transaction set the retention from 30 days to 10 years and inserted rows of 40 days and of one. Another batch's row expired before its `COMMIT`. That succeeded, but the older row never counted (P35, P33). `02dc40cf` loses it too.

**Cause.** The statement was checked against the lower watermark. At the commit its batch falls under the new floor, and `count_staged` refuses a batch that is cut so only if the table has a lasting view.

**Fix.** A commit is refused if the floor that it leaves would hide one of its own rows. Before version 11 the rule must stay as it was.

**Test.** The case, and `a_transaction_that_leaves_a_floor_hides_none_of_its_rows` in the node's `queries`.
