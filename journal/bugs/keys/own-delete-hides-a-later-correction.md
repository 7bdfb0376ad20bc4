# keys/own-delete-hides-a-later-correction

**Found by.** An independent check of the core.

**Showed.** A transaction deleted 120,000 keys, and a batch then corrected one of them. The transaction's next query lacked that row, its next `DELETE` missed it, and it committed (P2, P28). Its reads after a `TRUNCATE` or a fill lacked later batches too, though those commits failed.

**Cause.** A read compared only how many rows matched the deletion then and now, which a correction leaves as it is. After a `TRUNCATE` or a fill it looked for nothing.

**Fix.** If the table has changed, the read also streams the matching rows of the later batches, and gets a 40001 if there is one.

**Test.** The case, and `a_transaction_hides_no_later_correction_from_itself` in `queries`.

**Cost.** Such a read takes one more query for each deletion, over only the later batches.
