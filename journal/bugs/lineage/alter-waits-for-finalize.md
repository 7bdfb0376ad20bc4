# upgrades/alter-waits-for-finalize

**Showed.** In `history.py --upgrade-to`, from `bb7305f1` with seed 663014, five good `ALTER TABLE` statements got 0A000 from an upgraded gateway (P6, P40). They changed nothing. An `UPDATE` of over 16,384 batches was refused likewise.

**Cause.** [Fills](../../fills-on-reading.md) need version 12, and the code that wrote every batch anew under version 11 was deleted with their arrival.

**Fix.** That code is back for one release, at about 450 lines, and runs only while version 11 is active. It sends what a gateway of 0.5 sends. Such a large `UPDATE` leaves its rows untraced until then, as 0.5 did.
A transaction that has rewritten a table, and fills it again after `finalize`, gets a 40001, so that no commit has both kinds.

| other option | why not |
| --- | --- |
| A plain `UPDATE` of all rows, in 30 lines | Every earlier batch is then fetched empty, and a keyed one can never be retracted. A passing refusal would become a lasting breach of P8 and P31. |
| Keep the refusal, and name it as an upgrade step | The old way can run beside the new one, and an operator may leave an upgrade open for days. |
| Pass the statement to a gateway of 0.5 | There is none once the last node has restarted. |

**Test.** The case, and the stories in `rewrites.rs` and `lost_rewrites.rs`, which now begin at version 11. They had imitated the rewrite.
