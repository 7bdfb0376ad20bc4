# retention/load-blames-a-rival-at-a-floor

**Showed.** A table that expires by row was restored after its retention had grown. Each `load` of a new file with a late row and a young one said `another load has just saved rows`, and saved neither. `02dc40cf` saves the young one.

**Cause.** Since `2b4e1790` such a batch gets a 409, which `Load::save` takes for a rival's doing.

**Fix.** The ledger notes a file that is claimed after the restore. None of the unknown batches can be of that file, so all its rows count.

**Test.** The case, and `a_file_that_is_claimed_now_is_not_among_the_unlisted_batches` in the ledger.
