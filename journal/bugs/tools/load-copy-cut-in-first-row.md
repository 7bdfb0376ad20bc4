# tools/load-copy-cut-in-first-row

**Showed.** A file that begins with `7,1250` is loaded, and then a copy under another name that ends at `7,12`. That is saved as a row.

**Cause.** Files are recognised by a hash of their first row, which says nothing of that row's beginnings.

**Fix.** For a new file whose only row lacks its line break, the loader fetches the first batch of each loaded file. It refuses the file if the two first rows differ in just one value, and the new one begins the old there.
That [missed some cuts](load-cut-copy-unnoticed.md) at first.
Half a row of a file that was never loaded cannot be told from a whole one.

**Test.** `load::again::a_copy_that_is_cut_inside_its_first_row_is_not_taken_for_a_new_file`, end to end.

**Cost.** Such a file costs one fetch for each loaded file, and needs `--as` or `--another` if it looks cut and is not.
