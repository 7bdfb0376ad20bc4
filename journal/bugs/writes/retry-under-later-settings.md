# writes/retry-under-later-settings

**Found by.** An independent check of writes through SQL.

**Showed.** `SET search_path = staging; UPDATE …; RESET search_path` changed `public`'s table whenever it had lost to a rival.

**Cause.** A lone write was run again from its text, under the settings at the commit.

**Fix.** The transaction keeps the write's request. A retry takes only its rights, snapshot and `now()` anew.

**Test.** `postgres::statements::a_lone_write_is_tried_again_under_its_own_settings` in `end_to_end`.

**Cost.** None.
