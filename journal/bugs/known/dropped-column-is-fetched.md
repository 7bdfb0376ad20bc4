# known/dropped-column-is-fetched

**Showed.** An independent check of the documents' limits fetched a batch with a token that was made after a `DROP COLUMN`, and got that column's values as `.dropped.2.`.

**Cause.** A fetch gave out the stored columns. `load` also compared those by position with the shown ones.

**Fix.** A fetch gives the shown columns, in their order. At a snapshot before an `ALTER COLUMN TYPE` it gives the column that had the values then, under today's name. `verify` puts the columns back by their names.

**Test.** The case, and `secrets::a_dropped_column_is_not_fetched` in the node's `queries`.

**Cost.** None. The values still stay on the disks until their rows go, which needs the machine to read.
