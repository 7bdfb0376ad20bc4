# writes/proposed-row-skips-its-check

**Found by.** An independent check.

**Showed.** A proposed row that broke a `CHECK` passed if `ON CONFLICT` made an update of it, or passed it over.

**Cause.** Only written rows were checked.

**Fix.** Proposed rows are checked too, as in PostgreSQL.

**Test.** `postgres::stored_values::a_check_holds_for_proposed_rows_and_not_for_earlier_ones` in `end_to_end`.

**Cost.** An upsert that adds a negative amount to a column with `CHECK (n >= 0)` is now refused.
