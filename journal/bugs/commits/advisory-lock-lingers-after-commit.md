# commits/advisory-lock-lingers-after-commit

**Showed.** An independent check of commits found an advisory lock still taken after its transaction's `COMMIT` had answered.

Its cause, fix and test are those of [overload/advisory-lock-outlasts-its-transaction](../overload/advisory-lock-outlasts-its-transaction.md).
