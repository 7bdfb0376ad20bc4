# safety/cursors-are-in-no-budget

**Showed.** Found by an independent check of the fix for safety/sessions-are-in-no-budget. About 60 idle sessions with 16 cursors each take a gateway of 512 MiB past 640 MiB.

**Cause.** `Transaction::bytes` counts the names of cursors, and not the rows that they have in hand, which outlast their timeout.

**Fix.** A session's memory includes the batch that each of its cursors has in hand.

**Test.** `postgres::limits::the_rows_that_cursors_have_in_hand_count_against_the_budget`, end to end.

**Cost.** A session with many cursors over long rows may be closed with 53200.
