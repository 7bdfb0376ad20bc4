# operator/verify-excuses-a-lasting-view

**Showed.** An independent check of operations doubled a sum in an answer over a view with a retention. No row had ever expired, and `verify` exited with 3.

**Cause.** It excused any mismatch over such a view.

**Fix.** The listing of tables says whether a view holds anything of expired rows, and only then is a mismatch unchecked.

**Test.** The case, and `verify::a_view_that_has_outlived_no_row_is_no_excuse` in `end_to_end`.

**Cost.** One more field in the listing, `has_history`.
