# promises/restore-stops-at-a-lost-reply

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · one fault · P46, D66

**Showed.** A gateway dies while `restore` renames a table. The command exits with 1, though it was given another gateway, in 3 runs of 3. The journal says that no case can show this at will; this one does, by a relay.

**Cause.** crates/tallyfold/src/backup/restore/publish.rs:76 sends each of its last statements at most once.

**Fix.** After an unknown outcome it reads the catalog at any gateway, and goes on as a second run would, up to eight times. It does not fill the same tables again. It costs nothing otherwise.

**Test.** The case, and `a_restore_ends_well_whichever_statement_loses_its_reply`.
