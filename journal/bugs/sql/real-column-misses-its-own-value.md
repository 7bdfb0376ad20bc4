# sql/real-column-misses-its-own-value

**Found by** an independent check of the clients.

**Showed.** A `REAL` column that was given 0.1 was not found by `= 0.1::real`, nor by a `float4` parameter.

**Cause.** The column is a double and keeps all that it is given, while a cast and a parameter are rounded.

**Fix.** Where a `REAL` column is compared with a value that was cast to `REAL`, a pass before typing rounds all the operands. It does so only for columns that were declared under version 13, which the catalog notes, so no view or check of an earlier release changes its meaning. `ALTER COLUMN … TYPE REAL` gives an older column the note, and rewrites no row. Such a comparison skips no batch by its zone map.

A first pass of this kind was undone, since [a check](../../checks/fifth-check-of-typing-and-the-store.md) found three faults in it.

| fault | now |
| --- | --- |
| It knew only four kinds of node. | It covers every comparison, `CASE`, `nullif`, lists, arrays, subqueries, outer columns, grouping sets, `USING`, the set operations, and a transaction's own rows. |
| It [missed the plain numbers in a list](real-in-a-list-misses-a-plain-number.md), and failed on 1e-60. | All items are rounded, by a function that leaves alone what no `REAL` holds. |
| It changed stored views, so that [a history lost rows](../upgrades/earlier-workers-fold-a-view-their-own-way.md). | It passes over their columns. |

To round the values when they are saved was judged by reading, and left. A stored 0.1 would be shown as 0.10000000149011612, and be missed by `= '0.1'` and by every driver that is told that the parameter is a double.

The column still keeps all its digits, so 0.1 and a `float4` parameter of 0.1 make two groups.

**Test.** The case, and `sql/real-column-is-rounded-in-every-comparison`.
