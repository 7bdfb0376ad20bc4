# tools/load-shorter-copy

**Showed.** A file of 1,000 rows is loaded, and then an earlier copy of it with 990 under another name. The table has 1,990. Found by an independent check of the fix for tools/load-renamed-file.

**Cause.** A file was recognised by the digest of the whole first batch, which a shorter copy does not have. It was then taken for a new one, though it has the same first row.

**Fix.** A new file is refused, unless `--as` names it, if it has another's first row and fewer whole rows than that one's first batch.

**Test.** `load::again::a_shorter_copy_is_not_taken_for_a_new_file`, end to end.

**Cost.** A different file with the same first row needs `--as` if it is that short.
