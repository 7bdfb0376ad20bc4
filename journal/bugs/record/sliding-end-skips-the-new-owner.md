# record/sliding-end-skips-the-new-owner

**Showed.** An independent check of clients' records slid a window's end past a meter's move, and the answer lacked its rows at the new owner.

Its cause, fix and test are those of [caches/sliding-window-skips-the-old-owner](../caches/sliding-window-skips-the-old-owner.md).
