# review/alter-looks-back-at-a-time

**Found by.** An independent reading of the write path.

**Showed.** With `as_of` set to a time, `ADD CHECK` and `SET NOT NULL` were confirmed over later rows that broke them.

**Cause.** The proof cleared a look back by number, and not one by time.

**Fix.** `QueryRequest::at_present` clears both, and `looks_back` tests both.

**Test.** `statements::a_new_rule_is_tried_on_all_rows_of_the_present` in `queries`.

**Cost.** None.
