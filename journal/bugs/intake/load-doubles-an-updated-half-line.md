# intake/load-doubles-an-updated-half-line

**Showed.** An independent check of the ways in updated a row that was saved as half a line. The next load left both, and brought back a deleted one.

**Cause.** A statement takes the row and leaves its batch, so the replacement retracted nothing.

**Fix.** `load` fetches that batch first. If its row is gone, it leaves the line out, loads the rest, and fails once with the line's number. The ledger sees no rows, so `load` looks again after a replacement, at the snapshot before it, and retracts the new row if the half had just been taken.

**Test.** The case, and `load::altered::half_a_line_that_a_statement_has_taken_is_not_replaced` in `end_to_end`.

**Cost.** Two fetches for each grown line. A statement between the first and the replacement is still missed if the load is killed just then, or if it was an erasure.
