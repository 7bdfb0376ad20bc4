# ledger/each-keyed-table-takes-the-directorys-budget

**Found by** an independent check of the ledger. Its lines of code are those of release 0.6.

crash or hang · unusual use · P51

**Showed.** 400 keyed tables get 32,000 meters each. A gateway that stores no rows and gets no request then takes 461 and 463 MiB at rest, with a `memory_bytes` of 256 MiB, in 2 of 2 runs. The same meters in one table take 26 MiB. With 400 tables, `bb7305f1` takes 115. Every voter grows alike.

**Cause.** crates/ledger/src/storage/directory/run_files.rs:40 gives each table the whole of `directory_bytes`, which crates/node/src/lib.rs:105 counts once. A table's hash table keeps its memory for good (buffer.rs:67), and its small runs never reach the disk. By reading, a table takes over 4 MB at the default memory.

**Fix.** It is open. This has been proposed: Let all tables share one budget. When it is full, write the largest or idlest buffers to runs on disk, and free them.

**Test.** The case, which is expected to fail.
