# sql/trim-forgets-its-side

**Showed.** `trim(LEADING 'aba', 'a')` gave `b` and not `ba`. `trim(LEADING FROM s)` was a syntax error.

**Cause.** The parser drops the side when a comma follows, and wants a value before `FROM`.

**Fix.** `syntax/tokens.rs` writes the first as `ltrim` or `rtrim`, and the second without its `FROM`.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** None.

**Attack.** An independent check tried 24 forms against PostgreSQL, and none differed. A view from before the fix was stored without the
side, and gives what it gave.
