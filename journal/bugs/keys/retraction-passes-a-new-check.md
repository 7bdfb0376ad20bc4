# keys/retraction-passes-a-new-check

**Found by.** An independent check.

**Showed.** A retraction revived a forbidden row, if it came just before a `VALIDATE` committed, or took back an `UPDATE` of the check's own transaction.

**Cause.** A validation tolerated any change before its commit, and its search left out the keys that its transaction had written.

**Fix.** It fails with 40001 after a retraction in a keyed table, and the search has those keys.

**Test.** `removals::no_retraction_revives_a_row_that_breaks_a_valid_check` in `queries`.

**Cost.** `Step::NoRetraction` needs version 11.
