# tools/load-json-array-as-csv

**Showed.** Given a JSON array over several lines without a comma, `load --create` made a table with one column called `[`, saved the other lines as its rows, and exited with 0.

**Cause.** Only an array that stood whole on the first line was known for one.

**Fix.** A first line that is a lone `[`, or that begins with `[{`, is refused as an array too.

**Test.** `load::text::tests::a_json_array_over_several_lines_is_no_csv`.

**Cost.** A CSV whose first column has such a name must quote it.

**Attack.** An independent check only read it. Headers such as `[a],[b]` and `[,x` are still CSV, and a byte order mark is skipped first.
