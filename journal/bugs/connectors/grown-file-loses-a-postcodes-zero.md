# connectors/grown-file-loses-a-postcodes-zero

**Showed.** A file grew by the postcode `01067`, and a second `load --create` saved 1067. So it did where a half line that ended in `0` was completed.

**Cause.** `create::guessed_numbers` guesses again from the grown file, gets `TEXT`, and so does not guard the column. `Ready::all_of` checks no piece that begins at a saved span.

**Fix.** With `--create`, every `BIGINT` or `DOUBLE PRECISION` column that `--type` does not name counts as guessed, unless the table was [declared by hand](load-takes-a-declared-type-for-a-guess.md). A grown line is checked too.

**Test.** The case, and `a_guessed_type_changes_no_later_value`.
