# inputs/load-counts-a-footer-of-several-lines

**Found by** an independent check of the first fix.

**Showed.** A mean above the total, a spreadsheet's `A Total`, or any total above the lines of `--skip-last-lines 1` was saved as a reading.

**Cause.** A label had to be the only one and to begin its text, and any `--skip-last-lines` turned the check off.

**Fix.** Labels may fill a footer of up to eight rows, and may end a text. Only `--keep-totals` turns the check off.

**Test.** The case, and `a_total_is_not_saved_as_a_reading`.
