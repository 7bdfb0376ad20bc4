# sql/renames-wear-out-a-view

**Showed.** `tallyfold bench --faults --seconds 22 --seed 940001` failed with 36 refusals of a transaction that renames a column there and back. On one node, the 24th rename of a column that a materialized view reads was refused. Plain views wore out alike.

**Cause.** Each such rename put one more subquery into the view's text, and none was ever taken out. In the end the text was too deep to be planned.

**Fix.** When a text is rewritten, two subqueries that only pick and name columns become one. A text that is nested already becomes flat at its next rewriting.

**Test.** `renames` in the suite of `sql`, and the case of this name.

**Cost.** None. A table's history still gains an entry with each `ALTER TABLE`, since replays and looks back need it. After 900 statements that each renamed 1,600 columns, about 100 MB of it, the node still answered, and such a statement took ten times as long as at first.

**Attack.** An independent check took about 80 queries, as plain and as materialized views, through a dozen renames, swaps and new columns each. Merging changed the answer of [one with a subquery without a name](unnamed-subquery-hides-a-table.md), and an older shortcut [missed a swap](view-misses-a-swap.md). Both are mended. Rewritten views came back from a backup with the same answers.
