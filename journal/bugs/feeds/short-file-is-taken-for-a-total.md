# feeds/short-file-is-taken-for-a-total

**Found by** an independent check of the fixes to `load`.

**Showed.** Four readings of the meters 1, 1, 1 and 3, each with its own time, were refused for a total.

**Cause.** [A sum of three](load-counts-a-short-total.md) in any one column was enough, even in one of ids.

**Fix.** If a row has another time than the one above, and a number to the right of its sums, it takes six terms, or three and four significant digits. The cost is that a short total with its own time, an unknown label and such a number is saved.

**Test.** The case.

**That fix was undone, so this is open.** A further independent check found that it saved a total with a time and a further number (`feeds/short-total-with-a-time-is-saved`), and still refused other ids (`feeds/id-is-still-taken-for-a-total`). A wrong row is worse than a refusal that a flag ends.
