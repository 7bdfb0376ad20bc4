# caches/sliding-window-skips-the-old-owner

**Showed.** An independent check of the caches moved a meter of a keyed table to another collector, and slid a window's start past its last row at the old owner. A complete answer had 32 rows for 33. A window's end skipped the new owner likewise (`record/sliding-end-skips-the-new-owner`).

**Cause.** A sliding window is served by the partial of an aligned window, plus an extension. The partitions to ask were the meter's owners during the aligned window alone.

**Fix.** `Holders` no longer depends on a window, and `Holders::shards_in` is the one function that names a region's partitions. A gathering asks those of its window and of each extension.
To give up in `check_scope`, as was proposed, would have left a race: a hand-over between that check and the refresh can take an owner out of the window.

**Test.** Both cases, and `lookups::a_sliding_window_asks_each_owner_of_a_meter` in the node's `queries`.

**Cost.** A partial begins again when its first extension brings in a second partition.
