# connectors/load-forgets-a-file-that-began-as-one-line

**Found by** an independent check of the last mends.

**Showed.** A file was first loaded with one row and no line break. It grew, a later row was deleted, and all its batches were given up. `load` then exits with 0, and the deleted row counts again (P28, P56). `02dc40cf` does the same.

**Cause.** Such a file has an identity of its own, which `Saved::source` in `load/identity.rs` finds only by a listed first batch. It does not ask the given-up identities, so the file gets another.

**Fix.** It knows that identity by any listed batch or mark, and by a given-up first batch.

**Test.** The case, and `a_file_that_began_as_one_line_is_known_after_all_of_it_was_given_up` in `end_to_end`.
