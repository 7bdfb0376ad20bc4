# intake/load-leaves-out-a-pandas-index

**Showed.** An independent check of the ways in loaded a Parquet file whose index was the meters 1001 to 1003. That column was NULL, without a word.

**Cause.** pandas keeps an evenly spaced index only in its own metadata.

**Fix.** `load` stops if such an index has the name of a column, or of one that `--create` should make. Filling it in would have made loaded files look changed.

**Test.** `load::an_index_that_pandas_has_only_noted_does_not_become_null` in `end_to_end`.
