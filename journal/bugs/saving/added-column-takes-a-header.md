# saving/added-column-takes-a-header

**Showed.** A batch with the header `Kwh` is saved in the column `kwh`. After `ADD COLUMN "Kwh"`, the same bytes got a 409 and were no duplicate. Found by an independent check.

**Cause.** Only a `RENAME COLUMN` was thought to change what a name in a batch means.

**Fix.** A replay is also tried under the columns from before one with capitals was added.

**Test.** `resending::a_replay_is_known_though_a_new_column_has_its_header_in_capitals` in the ingest crate's `stories`.

**Cost.** A refused body under a taken identity is read once more for each such alteration.

**Attack.** An independent check added and renamed columns with and without capitals in random orders, with restores between. Every replay was a duplicate. A header in small letters never means a column with capitals, so there is no converse.
