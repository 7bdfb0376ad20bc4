# sql/renames-wear-out-a-view

**Open.** It was found last, and no fix was tried. Nothing is lost and no answer is wrong: the statement is refused and changes nothing, and the view can be dropped and made again.
A fix would merge a new subquery into the one that an earlier rename has left.

**Showed.** `tallyfold bench --faults --seconds 22 --seed 940001` failed with 36 refusals of a transaction that renames a column there and back. On one node, the 24th rename of a column that a materialized view reads is refused.

**Cause.** By reading: each such rename puts one more subquery into the view's text (`rewritten` in `sql/src/alter.rs`, as on `516628f`), and none is ever taken out. In the end the text is too deep to be planned.

**Test.** The case of this name, which is expected to fail.
