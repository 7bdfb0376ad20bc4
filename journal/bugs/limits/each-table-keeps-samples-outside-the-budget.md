# limits/each-table-keeps-samples-outside-the-budget

**Found by** an independent check of the limits. Its lines of code are those of release 0.6.

crash or hang · plain use · P45, P51

**Showed.** Each of 80 tables with 40 integer columns gets one batch of 8,000 rows. The node that took them then has 1,739 MiB, with a `memory_bytes` of 512 MiB, and keeps it at rest. The documented outside limit would kill it. That was so in 2 of 2 runs. In one table the rows take 118 MiB.

**Cause.** By reading, crates/ingest/src/intake/delta/mod.rs:81 keeps a `Study` for each table, in no budget, until it has seen a million rows. Its search holds eight samples of 8,192 rows by up to 64 columns, at 8 bytes a value (crates/codec/src/series/labels.rs:70). That is up to 33 MB for a table, on each node that takes its batches.

**Fix.** A search takes a grant for the most that its samples can hold, from one budget of the node that is as large as that of the dictionaries. A table without a grant keeps its guess, unless most of its rows are new series, and asks again with each batch. A search that has lasted a minute gives way to one that asks.
With ten times the tables, a node of 512 MiB took 152 MiB at most. By reasoning the main job, which has one table, pays nothing. Among very many busy tables, some send larger copies until they have had their turn.

**Test.** The case, and `study::tests::all_tables_search_within_one_budget_and_take_turns`.
