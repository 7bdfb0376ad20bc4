# tools/load-copies-at-once

**Showed.** A file and its copy under another name were both loaded if they were begun at once. So were a file and a copy that was cut inside its first row.

**Cause.** Each was compared only with what was saved at its start, and [claims](load-first-row-race.md) were compared only under one name.

**Fix.** After its claim, a new file [is compared](load-parallel-claims-block.md) with each file of another name that has been claimed earlier or has got rows meanwhile, and may have its first row. `--another` now claims too, and only `--as` skips this.

**Test.** `load::again::a_file_and_its_copy_that_are_begun_at_once_are_not_both_loaded`, end to end.

**Cost.** A claim that never got rows cannot be told from that of a slow run, so a later file that it may be a copy of needs `--as`.

**Attack.** Parallel loads of different files that begin alike [blocked each other](load-parallel-claims-block.md), which is mended. Twelve files with one header, four at a time, and one file in two tables, were all loaded.
