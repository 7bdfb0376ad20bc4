# ledger/restore-frees-given-up-identities

**Showed.** An independent check gave up batches that had been retracted, truncated or deleted from, backed the table up and restored it. A retry then brought the removed rows back, and `given_up` counted removed batches again.

**Cause.** A backup had no trace of given-up identities, and a restored table none of the deletions that had trimmed its batches.

**Fix.** The manifest has the identities that stay taken, in the form of the identity filter, and only the amounts that counted. A restore hands them to the ledger, together with those of the batches that it saves trimmed.

**Test.** `backup::mishaps::given_up_batches_bring_no_removed_row_into_a_restored_table`, in `end_to_end`.

**Cost.** A new command, a set in the ledger's state for such a table, and one more command for each trimmed batch of a restore.
