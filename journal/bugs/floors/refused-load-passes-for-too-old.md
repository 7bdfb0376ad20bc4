# floors/refused-load-passes-for-too-old

**Found by** an independent check of the fix for late rows.

**Showed.** `load` was refused for its late rows. After any `ALTER TABLE`, or after `cluster finalize` as the refusal advised, a second run exited with 0 and called them too old. They were within the retention, and were never saved.

**Cause.** The refused run had marked its cut before it sent the batch. A mark from before the table's last alteration passed for an earlier load.

**Fix.** The mark must be older than the first alteration at which the batch's times had expired.

**Not covered.** A restore gives all marks new snapshots, so there the mark of a run that was refused before the backup still passes for an earlier load. That [was mended later](../promises/restored-load-calls-late-rows-too-old.md).

**Test.** The case, `upgrades/finalize-makes-a-refused-file-too-old`, and `rows_within_a_longer_retention_are_saved_or_stop_the_load`.
