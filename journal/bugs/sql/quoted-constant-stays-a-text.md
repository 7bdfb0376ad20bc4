# sql/quoted-constant-stays-a-text

**Showed.** `SELECT ts - lag(ts) OVER w > '1 hour'` and `SELECT ok = 't'` were refused, though both work in `WHERE`. So were `greatest(pause, '1 hour')`,
`VALUES (date '2024-01-01'), ('2024-02-01')`, the same in an `ARRAY`, and `SELECT day … UNION ALL SELECT '2024-02-01'`. sql.md says that a quoted constant takes the type of what it meets.

**Cause.** DataFusion works out the types of selected columns before typing does, and takes such a constant for a text. The typing of a union saw only its columns' types.

**Fix.** `syntax/labels.rs` hides the constant's type until typing. A union reads a branch's quoted constant in the type of the other branches.
`INTERSECT` and `EXCEPT` still want a cast, and so does a sum over a union whose first branch has the constant.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** None.

**Attack.** An independent check asked some 80 statements of PostgreSQL, the release before and this one: texts that look like dates or booleans, `INSERT`, parameters, older views and the limits of depth.
It found one new bug: `SELECT s = 'a' … GROUP BY s = ('a')` was refused, since a constant in brackets was not hidden and the two no longer matched. That is mended, and in `cases.txt`.
`SELECT 1 UNION SELECT '1'::text` is now accepted, as `1 = '1'::text` already was. sql.md lists that, and what still wants a cast.
