# writes/check-proved-on-partial-rows

**Found by.** An independent check of writes through SQL.

**Showed.** With `on_unreachable = partial`, `ADD CHECK` was confirmed over a row in a partition that was down.

**Cause.** The queries that prove a rule had the session's own setting.

**Fix.** `QueryRequest::part` makes every inner request, and accepts no partial answer.

**Test.** `statements::a_new_rule_is_tried_on_all_rows_of_the_present` in `queries`.

**Cost.** None.
