# known/malformed-bodies-panic

**Showed.** An independent check of the known issues sent 1,500 Arrow and Parquet bodies with one byte changed, which left 29 panics in the log. The node went on.

**Cause.** The libraries assert what they should check. With more types and encodings, 44,000 bodies panicked in 23 places.

**Fix.** An Arrow schema must have only plain, well-formed types, and a batch's buffers must be long enough for them. A Parquet page's levels, runs and delta-coded lists are walked before the library reads it. That was once thought to take a second decoder, but it takes 150 lines, since only lengths need decoding. A panic is still caught.

**Test.** The case, and `hostile::mutated_bodies_give_rows_or_a_refusal` in the suite `check`, which no longer excuses the libraries. 1.5 million of its cases gave no panic. 1,064 bodies by pyarrow, Polars, DuckDB and fastparquet got the same statuses and counts as before.

**Cost.** A Parquet batch's pages are decompressed once more.
