# upgrades/alter-waits-for-finalize

**Showed.** In `history.py --upgrade-to`, from `bb7305f1` with seed 663014, five good `ALTER TABLE` statements got 0A000 from an upgraded gateway (P6, P40). They changed nothing. Such a history fails whenever it draws one before `finalize`.

**Cause.** [Fills](../../fills-on-reading.md) need version 12, and the code that wrote every batch anew under version 11 was deleted with their arrival.

**Fix.** Open. It would take that code back for one release. The statement works once the upgrade is finalized.

**Test.** The case, which is expected to fail.
