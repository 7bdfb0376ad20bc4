# commits/wide-rows-cannot-be-updated

**Found by.** An independent check of transactions under rivals and faults.

**Showed.** An `UPDATE` of 4,000 rows of 1.3 KB got a 413.

**Cause.** Rows were listed whole unless a chunk had over 4,096, which wide rows never reach.

**Fix.** A list is also too long above 256 KiB. In a keyed table only the keys count towards that.

**Test.** `corrections::wide_rows_are_not_listed` in `queries`.

**Cost.** None.
