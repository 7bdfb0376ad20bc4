# commits/advisory-lock-outlives-its-transaction

**Showed.** An independent check of commits ended a transaction during an outage, and its advisory lock stayed taken.

Its cause, fix and test are those of [overload/advisory-lock-is-never-released](../overload/advisory-lock-is-never-released.md).
