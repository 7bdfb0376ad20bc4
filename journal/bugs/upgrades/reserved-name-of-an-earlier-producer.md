# upgrades/reserved-name-of-an-earlier-producer

**Found by** an independent check. Its lines of code are those of release 0.6.

lost data · unusual use · P29, P4, P65

**Showed.** A client saved a batch in 0.5 under `sql-n0-00000000000000ff-2.0~p`, as one that copies a listing of another cluster would. After the upgrade its row is updated, and the retraction of `p/12` takes that row too. The replay of the batch, which is saved, gets a 400. The case needs `EARLIER`.

**Cause.** `BatchId::origin` in crates/model/src/origin.rs reads an origin from any producer's name, and `is_reserved` (line 103) guards only new saves, before any look for a duplicate.

**Fix.** It is open. This has been proposed: The replay can be mended by looking for the identity before refusing the name. For the row, only a test of the name against what the ledger knows of its writer, or against the entry's own writer, could tell such a batch from a statement's. Otherwise it is a limit of older data.

**Test.** The case, which is expected to fail.
