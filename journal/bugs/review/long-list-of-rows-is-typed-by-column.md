# review/long-list-of-rows-is-typed-by-column

**Found by** an independent review of the last changes.

**Showed.** A `DELETE` by a list of rows removed its row with seven in the list, and nothing with eight.

**Cause.** From eight rows on, the list became a set, for which all of a field's constants took one type. PostgreSQL types each row by itself.

**Fix.** Rows whose constants have different types go into different sets. A list that mixes types is then an `OR` of sets, which skips fewer batches.

**Test.** The case, and `expressions` in the `sql` suite.
