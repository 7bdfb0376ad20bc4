# What the tools may assume of a table

**Problem.** `load` and the Kafka consumer read rows by their own copy of a declaration. Six bugs came of that copy being stale, or of comparing a file with digests that were made under another.

**While a tool runs.** Making `Table::version` count every change was the first plan. Old and new gateways would then disagree about one table, and each added column would stop every load. Instead a batch names what it rests on: the version, the most columns, and a hash of the defaults if it has filled them in. CSV and Parquet send only their own columns, so they rest on no default. NDJSON and Kafka leave out fields row by row, and so do. An earlier gateway cannot read that hash, so it is listed only after `finalize`.

**Knowing a file again.** A hash of the file's text would not cover files that are loaded already. Asking the cluster whether rows replay a batch needs a request that saves nothing, which no earlier gateway has. So the listing gives the table's alterations, and `load` tries each former declaration by the cluster's own function. A saved batch is sent again as the matching one reads it.

**Two readings.** A better guess at a dialect would read loaded files otherwise, and take their copies for new. So where two readings fit, `load` stops and names a flag.

**Cost.** A saved batch of an altered table is parsed once for each former declaration, until one matches.
