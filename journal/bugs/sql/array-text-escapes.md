# sql/array-text-escapes

**Showed.** `tag = ANY('{a,⏎ b}')`, a list written on several lines, misses the rows with `b`. `'{\NULL}'` is read as NULL, and `'{a\ }'`
loses its space. Casts to `text[]` do the same.

**Cause.** The reader forgot that a character was escaped, and skipped no white space but blanks.

**Fix.** It skips all six kinds, keeps what is escaped, and refuses text beside quotes and a comma at the end.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
