# known/large-row-refused-in-a-transaction

**Showed.** On a node of 256 MiB, two confirmed rows of 16 MB got a 413 under a second sort, and in a transaction that had written to their table. An independent check of the documents' limits repeated it.

**Cause.** Such a query ends in a sandbox. Its sort holds a row four times and cannot split it, and the node sets 13 times a reply's size aside.

**Fix.** A text of over 64 KiB is spilled at the gateway, and a [stand-in](../../../crates/query/src/gateway/stream/long_texts.rs) goes through the sandbox: its first 64 KiB and its rank among the texts that begin so. That keeps order and equality, so it serves sorts, unions, joins and windows alike. To sort at the gateway instead would have mended only plans that need no sandbox at all.

A column [takes stand-ins](../../../crates/sql/src/stand_ins.rs) unless the gateway computes with it, or runs a subquery. Its values then stay whole, and may still get a 413.

**Test.** The case, `postgres::limits::large_rows_*` in `end_to_end`, and `stand_ins_compare_as_their_texts_do` in `tallyfold-query`.

**Cost.** Such texts are written to the gateway's disk and read back.
