# operator/earlier-insert-bars-later-retractions

**Showed.** A table without a key had one `INSERT` under `02dc40cf`. A batch was saved after `finalize`, lost a row to a `DELETE` and was rewritten by an `ALTER TABLE`. Its retraction got a 409 (P28). `9384d51c` takes it.

**Cause.** `may_hide_origins` is true of the successor of an earlier release's statement, though that cannot have rows of a later batch.

**Fix.** In `662754e7`.

**Test.** `tests/promises/upgrades/earlier-insert-bars-later-retractions.py`
