# safety/large-row-counts-as-small

**Showed.** Left open by [unread-answers-pass-their-budget](unread-answers-pass-their-budget.md). A gateway of 512 MiB, whose unread responses may take 64 MiB, let 32 clients each leave a row of 4 MB unread, and held 314 MiB.

**Cause.** A streamed answer counted as 2 MiB, whatever it had in hand.

**Fix.** A row of over 1 MiB counts twice its size against the same budget, and against its token's half, until [its answer ends](large-rows-unanswered.md). No row counts as more than that half, so each can be read alone.

**Test.** `postgres::limits::an_unread_row_counts_with_its_whole_size` in `end_to_end`, and `replies::tests::the_largest_row_leaves_room_for_its_own_stream`. Eight of those clients are now let in, and the gateway holds 118 MiB.

**Cost.** While the budget is full, an answer ends with `overloaded` at such a row, also after it has begun.

**Attack.** An independent check filled the budget, and had an answer refused at its last row, after 3.9 MB. It parsed neither as JSON, over HTTP/1.1 or 1.0, nor as CSV or Arrow, and was whole once there was room.
