# saving/returned-shard-deleted

**Showed.** A table's folder was moved out of `shards` for one start, and then moved back. The next start deleted it on all three nodes.

**Cause.** Of two folders of one shard, the one with the lower generation was taken for the remnant of a removal, and deleted unread.

**Fix.** A start takes in the files of all of a shard's folders, where they lie. Every file vouches for its own span, so even a true remnant does no harm. A former folder is deleted at a start once it has no log and no segment.

**Test.** `doubts::a_folder_that_was_away_during_a_start_is_taken_in_again`, in the store's suite.

**Cost.** None.
