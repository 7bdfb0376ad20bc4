# operator/restore-stops-at-a-taken-index

**Found by** an independent check of the operator's tools.

**Showed.** A backup was restored beside its renamed table. The restore published the table, retried for a minute at the name of its index, and never finished.

**Cause.** Only the names of tables and views were checked beforehand, and the refusal of the index passed for a retryable conflict.

**Fix.** The names of indexes are checked before anything is changed. One that is taken later gives `already_exists`.

**Test.** `a_taken_name_of_an_index_changes_nothing` in `end_to_end`.

**Cost.** None.
