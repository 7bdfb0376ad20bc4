# connectors/load-doubles-after-alter

**Showed.** An independent check of the connectors loaded a file, altered the table, and loaded the file's rotated copy, which doubled its rows.

**Cause.** `load` compared a saved digest with the file as today's declaration reads it, and took a mismatch for another file.

**Fix.** It compares under each declaration that the table has had, with dropped columns, by the function with which the cluster recognises a replay.

**Test.** The case, and `load::altered::a_file_and_its_copy_are_known_after_any_alteration` in `end_to_end`.
