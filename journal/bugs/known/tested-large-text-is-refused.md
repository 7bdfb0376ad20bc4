# known/tested-large-text-is-refused

**Found by** the work on [large rows in a transaction](large-row-refused-in-a-transaction.md).

**Showed.** On a node of 256 MiB, `SELECT * … WHERE s LIKE 'x%'` over texts of 15 MB gets a 413 in a transaction that has written to their table. It is answered outside one.

**Cause.** The filter is pushed below the union of committed and own rows, and the workers test the committed ones. But its copy over the own rows runs at the gateway, which barred [stand-ins](large-row-refused-in-a-transaction.md) for that column, and through the union for the committed one too.

**Fix.** Own rows that lie within the plan have no long text, so [their columns](../../../crates/sql/src/stand_ins.rs) may be computed with and bar nothing. The long texts are then written to the gateway's disk and read back, as without the filter. No message changes.

**What is left.** If the transaction's own rows have a text of over 64 KiB, or are too many for memory, they are streamed, and the filter needs whole texts as before. `known/own-long-text-bars-a-filter` shows that, and is expected to fail.

**Test.** The case, and `large_rows_are_filtered_in_a_transaction_that_has_written_to_their_table` in `end_to_end`.
