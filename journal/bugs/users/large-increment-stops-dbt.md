# users/large-increment-stops-dbt

**Showed.** An independent check with a data team's tools ran an incremental model of dbt with 900,000 new rows. It failed with "commit first", which dbt cannot do.

**Cause.** A transaction's own rows went to the sandbox as a part of the catalog, which may take 16 MiB.

**Fix.** Beyond that, the rows of a table without a key are an input of the query, as a fragment's result is. Each scan reads the staged batches back one by one. Having workers scan them in place would need a new kind of fragment, and so a new version.

**Test.** The case, and `a_transaction_reads_back_more_rows_than_it_could_hold` in `end_to_end`.

**Cost.** Each scan moves all those rows through the gateway. Reading a keyed table, and updating or deleting such rows, still needs them in memory, and keeps the limit.
