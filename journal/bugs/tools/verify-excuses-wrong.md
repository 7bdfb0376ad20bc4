# tools/verify-excuses-wrong

**Showed.** With ties in a window, or an estimate in `HAVING`, `verify` passed false counts and empty answers, and exited with 0.

**Cause.** Any such choice turned every mismatch into "not checked".

**Fix.** The plan is rebuilt without its open choices, and each column is traced. The columns that no choice changes must be those of a true row, row
numbers must be the right ones as a whole, and the number of rows is checked where it is fixed. With one threshold on an estimate, a row that both
ends of the bound pick must be there. What is computed over openly picked rows stays unchecked, and is never reported with exit code 0.

**Test.** `a_tie_excuses_only_what_it_decides` and `an_estimate_excuses_only_the_rows_that_it_may_pick` in `tallyfold-verify`.

**Cost.** "VERIFIED IN PART" exits with 3.
