# promises/restore-stops-at-a-lost-reply

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · one fault · P46, D66

**Showed.** A gateway dies while `restore` renames a table. The command exits with 1, though it was given another gateway, in 3 runs of 3. The journal says that no case can show this at will; this one does, by a relay.

**Cause.** crates/tallyfold/src/backup/restore/publish.rs:76 sends each of its last statements at most once.

**Fix.** It is open. This has been proposed: After an unknown outcome, read the catalog and go on as a second run does.

**Test.** The case, which is expected to fail.
