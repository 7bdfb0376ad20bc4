# tools/load-cut-copy-after-delete

**Showed.** An independent check of [tools/load-cut-copy-unnoticed](load-cut-copy-unnoticed.md) deleted a file's first row, `7,1250`, and loaded a copy that ended at `7,12`. That was saved as a new row.

**Cause.** The copy was compared with the first row that was left in the file's first batch.

**Fix.** If a file that still has rows has lost any from its first batch, there is nothing to compare with, and a file of one row without its line break is refused.
So it is [if all of that file is removed, or its first batch has expired](load-copy-after-truncate.md).

**Test.** The case of this name, and `load::again::a_cut_copy_does_not_bring_back_half_of_a_deleted_row` in `end_to_end`.

**Cost.** In such a table, a file of one row needs its line break, `--as` or `--another`.
