# ledger/each-keyed-table-takes-the-directorys-budget

**Found by** an independent check of the ledger. Its lines of code are those of release 0.6.

crash or hang · unusual use · P51

**Showed.** 400 keyed tables get 32,000 meters each. A gateway that stores no rows and gets no request then takes 461 and 463 MiB at rest, with a `memory_bytes` of 256 MiB, in 2 of 2 runs. The same meters in one table take 26 MiB. With 400 tables, `bb7305f1` takes 115. Every voter grows alike.

**Cause.** crates/ledger/src/storage/directory/run_files.rs:40 gives each table the whole of `directory_bytes`, which crates/node/src/lib.rs:105 counts once. A table's hash table keeps its memory for good (buffer.rs:67), and its small runs never reach the disk. By reading, a table takes over 4 MB at the default memory.

**Fix.** All tables' buffers, runs in memory and filters count against the one budget. When it is full, an eighth is freed, by size times idleness: a buffer is written to a file and its hash tables are freed, or a table's runs lose their filters. By size alone, one busy table among hundreds of idle ones would have been written out after each entry.
The offsets of a file's pages stay in memory, at about a bit a key. One table alone reaches the budget only with more keys than its filters were sized for, so by reasoning the main job pays nothing. Past the budget, an entry of the log may wait for some small files to be synced.

**Test.** The case, and `directory::tests::many_tables_share_one_budget_and_keep_their_owners`.
