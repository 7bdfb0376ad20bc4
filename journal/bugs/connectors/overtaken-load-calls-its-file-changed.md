# connectors/overtaken-load-calls-its-file-changed

**Showed.** An independent check of clients ran two loads of a file that only grew. The slower one exited with 1, and said that the file "has shrunk" or "has changed". Its only advice was `--as NAME`, which adds every row again. The table was right, and the next load went well.

**Cause.** `load` reads a file's opening before it lists the saved batches (crates/tallyfold/src/load/mod.rs), and takes that end for the file's. It also calls any 409 a change, though a rival may have sent a longer batch under the same identity (send.rs).

**Fix.** A file that has grown is opened again after the listing. A 409 for a batch that was not listed names another load, and advises only to run again.

**Test.** The case, and `load::again::a_run_that_a_rival_overtakes_does_not_call_its_file_shrunk` in `end_to_end`.
