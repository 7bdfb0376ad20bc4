# upgrades/reserved-name-of-an-earlier-producer

**Found by** an independent check. Its lines of code are those of release 0.6.

lost data · unusual use · P29, P4, P65

**Showed.** A client saved a batch in 0.5 under `sql-n0-00000000000000ff-2.0~p`, as one that copies a listing of another cluster would. After the upgrade its row is updated, and the retraction of `p/12` takes that row too. The replay of the batch, which is saved, gets a 400. The case needs `EARLIER`.

**Cause.** `BatchId::origin` in crates/model/src/origin.rs reads an origin from any producer's name, and `is_reserved` (line 103) guards only new saves, before any look for a duplicate.

**Fix.** [The replay](../operator/replay-under-a-reserved-name-is-refused.md) was mended first. For the row, the ledger does know something: it notes each snapshot at which an update has moved rows, and until when a table was being restored. A batch with such a name that was saved at no such snapshot is a client's. From version 13 on, its updated rows name that batch itself, so they go with its retraction and with no other. It costs a look at up to 512 notes for each batch with such a name whose rows are updated again.

The entry's writer was no help, since a gateway has one for its clients and its statements.

**Not covered.** Rows that 0.5 or 0.6 has updated already name the other batch, and nothing records more. The same holds after a restore, which keeps neither notes nor writers, and if more than 512 updates have made the notes before and after the batch into one.

**Test.** The case, and `a_name_like_a_statements_ties_no_rows_to_another_batch`. `upgrades/reserved-name-was-updated-earlier` shows the rest, as an expected failure.
