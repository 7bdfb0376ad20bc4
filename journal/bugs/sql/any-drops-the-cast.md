# sql/any-drops-the-cast

**Showed.** `cost = ANY('{1.254}'::numeric(10,2)[])` misses the row with 1.25, `tag = ANY('{abc}'::varchar(2)[])` misses `'ab'`, and `'01' =
ANY('{1}'::int[])` is false. Casts to `real[]` and `float8[]` are ignored too.

**Cause.** The cast was thrown away, so the elements took the type of the other side.

**Fix.** Each element is cast to the array's item type.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
