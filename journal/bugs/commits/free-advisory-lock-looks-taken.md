# commits/free-advisory-lock-looks-taken

**Showed.** An independent check of commits tried a free advisory lock while many others were held, and was told that it was taken.

Its cause, fix and test are those of [overload/free-advisory-lock-is-called-taken](../overload/free-advisory-lock-is-called-taken.md).
