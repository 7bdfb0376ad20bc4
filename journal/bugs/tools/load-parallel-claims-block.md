# tools/load-parallel-claims-block

**Showed.** Four different files with one first row were loaded at once. Three were refused, and two of those again when they were repeated after all had ended. Four files of one row without a line break fared the same.

**Cause.** [A later claim gave way](load-copies-at-once.md) without any comparison, and then stood in the way of still later ones.

**Fix.** The later run waits for the earlier one's first batch, and compares its file with that as if it had begun afterwards. It is refused only if it may be a copy, or if twelve listings in three seconds lack that batch.

**Test.** `load::again::two_files_that_begin_alike_and_are_begun_at_once_are_both_loaded`, end to end.

**Attack.** An independent check began three files with one first row, and a copy of each, all at once, fourteen times. In half of these it froze one run, which then woke or was killed. No row counted twice, and each load that succeeded had all its rows. The claims of refused copies kept other files out, as the cost says.

**Cost.** Such files begin one after another. A new file's first batch is checked twice. The claim of a run that was stopped or refused stays, so a later file with its first row needs `--as`, and one of a single unended row its line break.
