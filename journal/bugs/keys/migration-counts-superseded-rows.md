# keys/migration-counts-superseded-rows

**Showed.** A transaction added a column with a default to a keyed table of 100 rows, and its `SET NOT NULL` was refused for passing 16 MiB (P37). `02dc40cf` carries it out.

**Cause.** Since `895590f8` the transaction has the superseded rows too, and `finds_superseded_flaw` reads them all into memory.

**Fix.** The search for a superseded flaw streams the transaction's rows.

**Test.** The case, and `rewrites::a_later_check_streams_many_superseded_rows` in `queries`.
