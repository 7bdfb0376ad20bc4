# backups/long-name-ends-all-backups

**Showed.** An independent check of operations gave a table and its schema Cyrillic names of legal length. Every backup of that cluster to a folder failed with `File name too long` (2 of 2 runs).

**Cause.** `path_of` (crates/backup/src/destination.rs:263) makes one folder of both names, in which each byte beyond ASCII takes three. That passes 255 bytes.

**Fix.** In a folder, such a name is cut and ends with its hash. Buckets keep the whole name, as their existing backups have it.

**Test.** `tests/promises/cases/backups/long-name-ends-all-backups.py`, and `tables_whose_names_are_too_long_for_a_folder_are_backed_up`.
