# commits/delete-checks-the-rows-that-stay

**Found by.** An independent check.

**Showed.** A `DELETE` failed with 23514 if its transaction had added another row, and then a `NOT VALID` check that this breaks.

**Cause.** The transaction's remaining rows were added anew, like any others.

**Fix.** They are not checked again.

**Test.** `postgres::stored_values::a_check_holds_for_proposed_rows_and_not_for_earlier_ones` in `end_to_end`.

**Cost.** None.
