# connectors/load-revives-retracted-rows-after-a-give-up

**Showed.** An independent check of clients loaded a growing file in two runs. One batch was retracted, or expired, and the partition was then given up. Loading the file again brought that row back, with exit code 0 (P28, P33, D46).

**Cause.** A give-up takes a file's batches and marks out of the table's list. `load` then knew no cut, and sent all rows as one batch under the first identity, which was free. The ledger judges only that identity.

**Fix.** `load` asks for the given-up identities, and cuts wherever one of the file's began or ended. Each batch then meets the ledger's own rule. Listing the given-up records would not do, since a sealed record is lost with its manifest, and only its hash is left.

The first version sent a line that had grown under its replaced half's identity, which stopped the file for good. An independent check found that (`load-stops-at-a-given-up-grown-line`). It now goes under the identity that was given up.

**Cost.** One more request in each run, and two hashes for each row in a table that has lost batches. A gateway of `02dc40cf` cannot tell, so the old behaviour stays behind one.

**Mended later.** A file whose last line lacked its line break stops with "has changed" if the mark of that line is given up. See [load-stops-at-a-given-up-open-line](load-stops-at-a-given-up-open-line.md).

**Test.** That case, `load-revives-expired-rows-after-a-give-up`, and `a_file_that_is_loaded_after_a_give_up_brings_no_retracted_row_back`.
