# tools/kafka-stale-types

**Showed.** After a column was replaced by a wider one of its name, a running consumer or load saved rounded values.

**Cause.** Both read values by the columns that they had last seen, and nothing tied a batch to those.

**Fix.** Each batch names the table's version, which changes with its id and with every renamed column, and is refused under another. The consumer
then reads the records again, and a load stops.

**Test.** `offsets::rows_rejects_and_their_offset_are_saved_together_or_not_at_all`, end to end, and
`load::again::a_running_load_saves_nothing_by_columns_that_have_been_replaced`.

**Cost.** The tools need a cluster of their own version.
