# feeds/load-is-stuck-after-a-truncation-and-a-give-up

**Found by** an independent check of the clients.

**Showed.** A file's table was truncated, and its batches and marks were given up. Every later `load` of it ended with "the table does not list what was saved", and added none of its new rows.

**Cause.** The ledger answers the replay of such a batch as a duplicate, and does not list it. `load` knew only a 409 as the sign that a claim stays taken.

**Fix.** `load` goes by the listing, which it fetches anyway: a given-up claim that is not listed after it was sent stays taken. The rows of a given-up batch that comes back as a duplicate are reported as removed. A table without a time column also needed [the mark of a file's end](../operator/load-stops-at-a-given-up-batch-without-times.md). It costs nothing.

**Test.** `connectors/load-is-stuck-after-a-truncation-and-a-give-up`, and `a_truncated_file_that_was_given_up_still_gets_its_new_rows`.
