# tools/load-no-rows

**Showed.** A JSON array, or a CSV with bare CRs, gave "no rows" and exit code 0.

**Cause.** The whole file was taken for a header, which was never checked.

**Fix.** Both are refused by name, also with `--create`, and the header of any file without rows is checked against the table.

**Test.** `load::again::rows_are_not_taken_for_a_header`, end to end.

**Cost.** None.
