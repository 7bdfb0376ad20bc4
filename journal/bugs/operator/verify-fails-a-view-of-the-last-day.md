# operator/verify-fails-a-view-of-the-last-day

**Showed.** An independent check of operations had `verify` exit with 1 for right answers over a view with `now()`, and over `age`.

**Cause.** `verify` stops the clock in the query's text, which reaches neither.

**Fix.** It reads the gateway's clock before and after such a query, and recomputes at both times. An answer that differs from both is wrong if they agree, and unchecked if not. To have each answer name its time would have added a field to the interface.

**Test.** The case, and `verify::answers_by_the_clock_or_under_former_types_are_verified` in `end_to_end`.

**Cost.** Two more queries, for such a query only.
