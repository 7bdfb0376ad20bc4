# upgrades/earlier-insert-bars-restored-retractions

**Showed.** An independent check of operations found it. A table without a key had one `INSERT` under `02dc40cf`, and later lost a column. After a restore, no batch that had had values there could be retracted (P31, P54).

**Cause.** A batch without a dropped column's values is restored under the digest of remains, like one that has lost rows. Any statement of `02dc40cf` may hide such rows.

**Fix.** A file's footer says which of those batches have all their rows, and a restore does not keep their identities taken. A retraction asks that, beside the digest. A batch that a `DELETE` had trimmed still gets the 409 in such a table, since a backup does not say what took its rows.

**Test.** The case, and `an_earlier_statement_bars_no_retraction_of_a_batch_that_has_lost_only_a_column` in `end_to_end`.
