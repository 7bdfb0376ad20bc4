# record/export-hangs-once-its-table-is-purged

**Showed.** A cursor stood still until its timeout after its table was purged. An independent check of queries found it.

**Cause.** A worker asks for a retry if it does not know a table, and the gateway took a table that had left the catalog for unchanged.

**Fix.** Each retry of a stream or a shuffle first renews its terms by `renew_terms`. That ends the statement if its table is purged or its rows are gone.

**Test.** The case, and `streams::a_stream_breaks_off_once_its_table_is_purged` in the node's `queries`.

**Cost.** None.
