# Typing ANY and ALL

`ANY` and `ALL` were written out as plain comparisons in the syntax tree, before any type was known. That gave four bugs:
[items that were typed apart](bugs/reads/items-of-any-are-typed-apart.md), [an extreme that was taken before a conversion](bugs/sql/all-takes-its-extreme-before-the-zone.md),
[records that were compared as rows](bugs/sql/any-compares-records-as-rows.md) and [missing comparisons](bugs/reads/any-and-all-lack-some-comparisons.md).

Now the syntax tree only marks the comparison with a call, and `typing/quantifiers.rs` writes it out. The other options were judged by reading, and not built.

| option | outcome |
| --- | --- |
| One function over an array for every form | It is the least code, but `meter = ANY (…)` would skip no batches, and every such query would wait for version 13. It serves only arrays that differ from row to row. |
| Two extremes of a subquery in the syntax tree, one of them as instants, of which typing picks one | It mends one conversion only, and plans the subquery up to six times. |
| DataFusion's own node for a comparison with a subquery | Each pass before typing would have to learn of it. |
| The subquery and its value travel as an `IN` (chosen) | Every pass knows that node, and its typing already gives both sides one type. The aggregates are then built over the typed subquery. |

A written list becomes an `IN` list under `= ANY` and `<> ALL`, and otherwise a balanced tree of comparisons, as before. Exact numbers keep
their own types in it, since their shared type might need more than 38 digits.
