# The journal

Each file tells one decision, with its numbers and the wrong guesses.

[bugs/](bugs) has a file for each bug since commit `516628f`: how it showed, its cause, the fix, its test and what the fix cost. Its name is that of its case in
[tests/promises/cases/](../tests/promises/cases), if it has one. A file whose first words call it **open**, in whole or in part, is among the [known issues](../docs/known-issues.md).
[bugs-found.md](bugs-found.md) has the earlier ones.

- [accepting-a-loss.md](accepting-a-loss.md): What `accept-loss` may assume
- [adaptive-folding.md](adaptive-folding.md): States or rows
- [admission.md](admission.md): One rule admits a commit, and one lookup tells an identity's state
- [background-work.md](background-work.md): Background work that is long, or held up
- [backup.md](backup.md): Backup and restore
- [baseline.md](baseline.md): The baseline
- [batch-formats.md](batch-formats.md): What each format of a batch costs
- [benchmark.md](benchmark.md): Measuring bytes, and checking every answer
- [buckets-across-changes.md](buckets-across-changes.md): Buckets across a change of the clocks
- [buckets.md](buckets.md): Backups to a bucket that falters
- [bugs-found.md](bugs-found.md): Bugs found
- [build-times.md](build-times.md): Where the build and CI spent their time
- [busy-replicas.md](busy-replicas.md): A scan goes where there is room
- [caches.md](caches.md): What can change each cache
- [capacity-with-keys.md](capacity-with-keys.md): What a keyed table carries
- [cases-in-ci.md](cases-in-ci.md): Which cases CI runs
- [checkers-without-excuses.md](checkers-without-excuses.md): Checkers that excuse no wrong answer
- [checking-migrations.md](checking-migrations.md): A history check for migrations, and its excuses
- [checking.md](checking.md): Reading what clients send
- [claims.md](claims.md): All versions of a key meet in one partition
- [compaction.md](compaction.md): Compaction in tiers, and a store whose memory does not grow
- [console.md](console.md): The console
- [copies.md](copies.md): Copies that carry only the news
- [corrections-at-the-mark.md](corrections-at-the-mark.md): Bringing corrections to 1.5 times the plain run
- [corrections-through-sql.md](corrections-through-sql.md): `UPDATE`, `MERGE` and `ON CONFLICT`
- [cost-of-corrections.md](cost-of-corrections.md): What a stream of corrections costs
- [cost-of-saving.md](cost-of-saving.md): What it costs to save a reading, up to the log
- [cost-of-the-fixes.md](cost-of-the-fixes.md): What the fixes cost the main job
- [cpu.md](cpu.md): Less CPU for a scan, and for a copy
- [crowds.md](crowds.md): Crowds that ask nearly the same
- [declarations.md](declarations.md): Schemas, temporary tables and altered columns
- [deleting-files.md](deleting-files.md): Every place that deletes
- [dialect.md](dialect.md): PostgreSQL's value, or an error
- [differential-fuzzer.md](differential-fuzzer.md): A fuzzer for caches
- [equal-segments.md](equal-segments.md): Equal segments on all replicas
- [erasure.md](erasure.md): Erasing removed rows
- [everyday-statements.md](everyday-statements.md): What a new user writes next
- [exact-states.md](exact-states.md): Exact states: sums that no tree can change
- [exceptions-settled.md](exceptions-settled.md): The exceptions of 02dc40cf
- [exceptions.md](exceptions.md): What became of the exceptions to the promises
- [expired-times.md](expired-times.md): Which times an expiry has taken
- [exports-that-mislead.md](exports-that-mislead.md): Exports that fit a table and mean something else
- [fault-tests.md](fault-tests.md): Testing the promises
- [file-dialects.md](file-dialects.md): File dialects
- [filters.md](filters.md): Who applies a filter
- [first-matches-and-recursion.md](first-matches-and-recursion.md): LATERAL … LIMIT, WITH RECURSIVE, and statements that stand for several
- [fixed-cost-of-a-batch.md](fixed-cost-of-a-batch.md): What a batch costs besides its readings
- [fixed-costs.md](fixed-costs.md): What a request, a tick and a wake-up cost
- [floors.md](floors.md): Late batches after a retention has grown
- [full-disks.md](full-disks.md): Real disks that fill up
- [full-scale.md](full-scale.md): The full scale
- [growth.md](growth.md): Adding workers without losing locality
- [homes.md](homes.md): A batch enters at its replica
- [independent-check-of-changed-tests.md](independent-check-of-changed-tests.md): An independent check of changed tests
- [independent-check-of-clients.md](independent-check-of-clients.md): An independent check of clients
- [independent-check-of-connector-fixes.md](independent-check-of-connector-fixes.md): An independent check of the connectors' fixes
- [independent-check-of-core-fixes.md](independent-check-of-core-fixes.md): An independent check of the core fixes
- [independent-check-of-expiry-fixes.md](independent-check-of-expiry-fixes.md): An independent check of the fixes of expiry
- [independent-check-of-history.md](independent-check-of-history.md): An independent check of lasting views, looks back and regions
- [independent-check-of-keys.md](independent-check-of-keys.md): An independent check of keys
- [independent-check-of-operations.md](independent-check-of-operations.md): An independent check of operations
- [independent-check-of-pairs.md](independent-check-of-pairs.md): An independent check of new features against old ones
- [independent-check-of-replica-fixes.md](independent-check-of-replica-fixes.md): An independent check of the replicas' fixes
- [independent-check-of-the-core.md](independent-check-of-the-core.md): An independent check of the core
- [independent-check-of-transaction-fixes.md](independent-check-of-transaction-fixes.md): An independent check of the fixes to transactions
- [independent-check-of-write-fixes.md](independent-check-of-write-fixes.md): An independent check of the fixes of writes
- [independent-check.md](independent-check.md): An independent check
- [isolation.md](isolation.md): Where greedy statements run
- [joins.md](joins.md): Joins that leave the large table where it is
- [kafka-fingerprints.md](kafka-fingerprints.md): Knowing a Kafka log by its last record
- [kafka.md](kafka.md): Kafka: exactly once, with the offsets in the ledger
- [key-pages.md](key-pages.md): Which partition has a key, in four bytes
- [last-copies.md](last-copies.md): Judging a loss
- [leader-loss.md](leader-loss.md): Losing the leader
- [leads-of-connectors.md](leads-of-connectors.md): Leads of the connectors
- [leads-of-expiry.md](leads-of-expiry.md): The leads about expiry and erasure
- [leads-of-operations.md](leads-of-operations.md): Leads of backups, membership and the operator's commands
- [leads-of-queries.md](leads-of-queries.md): Leads of queries, caches, SQL and `verify`
- [leads-of-replicas.md](leads-of-replicas.md): The leads about storage, replicas and overload
- [leads-of-writes.md](leads-of-writes.md): The leads about writes, transactions and tokens
- [ledger.md](ledger.md): The ledger
- [levels.md](levels.md): Questions about every meter: levels and stretches
- [libraries.md](libraries.md): What we borrow, and what we wrote
- [lifetime-of-updated-rows.md](lifetime-of-updated-rows.md): When an updated row expires
- [loader.md](loader.md): Loading a file so that every row counts once
- [locality.md](locality.md): Finishing where the data is, and proving that we may
- [look-ups-of-owners.md](look-ups-of-owners.md): A look-up of owners waits for no feed
- [looking-back.md](looking-back.md): Past erasures, by time, and a ledger that stays small
- [lookups.md](lookups.md): One meter's history
- [many-groups-as-integers.md](many-groups-as-integers.md): Many groups, windows and exports: cheaper steps, and the same design
- [many-groups.md](many-groups.md): Many groups
- [many-to-many-joins.md](many-to-many-joins.md): Joining many rows to many
- [memory.md](memory.md): One statement, all of a node's memory
- [merge-tree.md](merge-tree.md): Partials, rollups and the merge tree
- [migration.md](migration.md): One eager migration
- [national-fleet.md](national-fleet.md): The regional and the national scale
- [numerics.md](numerics.md): Computing with means in decimals
- [one-beat-for-a-batch.md](one-beat-for-a-batch.md): One beat for a batch: fewer packets, and fewer wake-ups
- [one-interface-to-directories.md](one-interface-to-directories.md): Queries see both key directories through one interface
- [other-workloads.md](other-workloads.md): Workloads that are not ours
- [overload.md](overload.md): Why 600 nodes on one machine collapsed
- [packing-once.md](packing-once.md): Saving with less CPU: waves, one proof, and a bulk load that is packed once
- [pairs-and-grouping-sets.md](pairs-and-grouping-sets.md): Aggregates of two columns, lists, and grouping sets in one pass
- [parallel-scans.md](parallel-scans.md): One scan on many cores
- [partitioned-aggregation.md](partitioned-aggregation.md): One aggregation for few groups and for many
- [partitioned-joins.md](partitioned-joins.md): Joining 40 million customers
- [parts.md](parts.md): A batch in several partitions
- [past-runs.md](past-runs.md): Runs up to febcaf38
- [peers.md](peers.md): Measuring beside ClickHouse
- [pinned-rows.md](pinned-rows.md): Queries that outlast a step of their retention
- [placement.md](placement.md): Which partition a batch goes to
- [planner.md](planner.md): One planner and one cache
- [points-in-names.md](points-in-names.md): Points in names
- [pools.md](pools.md): Homes for five million producers
- [postgres-wire.md](postgres-wire.md): The PostgreSQL wire
- [processes.md](processes.md): A thousand processes on one machine, and none left behind
- [provisional-gaps.md](provisional-gaps.md): Gaps that wait for an absent partition
- [real-traffic.md](real-traffic.md): Real traffic and a national fleet in the benchmark
- [reasons-of-errors.md](reasons-of-errors.md): An error has a reason, and no program reads its words
- [regions.md](regions.md): Regions
- [removals.md](removals.md): Removing batches and rows
- [repair.md](repair.md): Keeping three copies
- [repeated-queries.md](repeated-queries.md): Repeated queries
- [resolver-backlog.md](resolver-backlog.md): Bounding the resolver's work
- [restoring-beside-backups.md](restoring-beside-backups.md): Restoring beside scheduled backups
- [retention.md](retention.md): Retention
- [retracting-updated-batches.md](retracting-updated-batches.md): Retracting a batch after an update
- [returning-voter.md](returning-voter.md): A voter that returns
- [rewriting-batch-by-batch.md](rewriting-batch-by-batch.md): Rewriting a table batch by batch
- [rolling-upgrades.md](rolling-upgrades.md): Rolling upgrades
- [rooflines-of-aggregation.md](rooflines-of-aggregation.md): How far aggregation is from its marks
- [rounds.md](rounds.md): HAVING, LIMIT, exact percentiles and huge sets
- [runs-of-0.2.md](runs-of-0.2.md): The timings of 0.2
- [scheduler.md](scheduler.md): One scheduler
- [sealing.md](sealing.md): Sealing: a ledger that forgets old batches
- [second-check-of-changed-tests.md](second-check-of-changed-tests.md): A second check of changed tests, and of late fixes
- [second-check-of-clients.md](second-check-of-clients.md): A second independent check of clients
- [second-check-of-erasure-fixes.md](second-check-of-erasure-fixes.md): A second check of the fixes to erasure
- [second-check-of-operations.md](second-check-of-operations.md): A second check of operations
- [second-check-of-query-fixes.md](second-check-of-query-fixes.md): A second check of the fixes to queries
- [second-check-of-recovery-fixes.md](second-check-of-recovery-fixes.md): A second check of the fixes to recovery and backups
- [second-check-of-replica-fixes.md](second-check-of-replica-fixes.md): A second check of the replicas' fixes
- [second-check-of-the-core.md](second-check-of-the-core.md): A second check of the core
- [second-check-of-write-fixes.md](second-check-of-write-fixes.md): A second check of the fixes to writes
- [security.md](security.md): Doors and keys
- [segments.md](segments.md): Dense segments, and the scan over them
- [series-dictionary.md](series-dictionary.md): One dictionary of series
- [series-order.md](series-order.md): Windows and exports in the order of series
- [session-zones.md](session-zones.md): The session's time zone
- [shard-changes.md](shard-changes.md): One type for a change to a shard
- [shared-refreshes.md](shared-refreshes.md): Many gateways, and many sites
- [shipping-files.md](shipping-files.md): Repair ships files
- [shuffle.md](shuffle.md): Tree against shuffle
- [simulated-edits.md](simulated-edits.md): `UPDATE`, `MERGE` and `ALTER TABLE` in the simulation
- [sketches.md](sketches.md): Sketches: keeping 2%, 1% and 0.1%
- [slow-and-cut-off-nodes.md](slow-and-cut-off-nodes.md): A slow leader, and a gateway that is cut off
- [small-messages.md](small-messages.md): Small messages: fewer packets, and only their news
- [sorted-elections.md](sorted-elections.md): Elections of millions of keys
- [sql.md](sql.md): SQL: how much of DataFusion to use
- [standing-questions.md](standing-questions.md): Sending only what is new
- [state-tables.md](state-tables.md): Views that outlive their rows
- [statement-context.md](statement-context.md): One context for a statement
- [store-structure.md](store-structure.md): The parts of a shard
- [store.md](store.md): The store, and the bytes in it
- [streamed-rows.md](streamed-rows.md): Streamed rows, first rows and windows
- [subtraction.md](subtraction.md): A removal costs what it changes
- [summaries-on-disk.md](summaries-on-disk.md): Summaries on disk
- [superseded-rows.md](superseded-rows.md): Which rows of a keyed table count
- [suspicions-ledger.md](suspicions-ledger.md): Suspicions about the ledger
- [suspicions-queries.md](suspicions-queries.md): Suspicions about queries
- [suspicions-tools.md](suspicions-tools.md): Suspicions about the tools, saving and drivers
- [table-coder.md](table-coder.md): A coder that learns from what it codes
- [tagged-encoding.md](tagged-encoding.md): A tagged encoding, and the end of version 10
- [testing-sql.md](testing-sql.md): Testing SQL from end to end
- [third-check-of-clients.md](third-check-of-clients.md): A third independent check of clients
- [third-check-of-fixes-to-expiry.md](third-check-of-fixes-to-expiry.md): A third check of the fixes to expiry
- [third-check-of-fixes-to-queries.md](third-check-of-fixes-to-queries.md): A third check of the fixes to queries and erasure
- [third-check-of-fixes-to-replicas.md](third-check-of-fixes-to-replicas.md): A third check of the fixes to keys and replicas
- [third-check-of-fixes-to-rewrites.md](third-check-of-fixes-to-rewrites.md): A third check of the fixes to rewrites
- [third-check-of-fixes-to-tools.md](third-check-of-fixes-to-tools.md): A third check of the fixes to the tools
- [third-check-of-late-fixes.md](third-check-of-late-fixes.md): A third check of the late fixes
- [third-check-of-operations.md](third-check-of-operations.md): A third check of operations
- [third-check-of-sql-writers.md](third-check-of-sql-writers.md): A third check of SQL writers
- [third-check-of-the-core.md](third-check-of-the-core.md): A third check of the core
- [third-check-of-the-last-mends.md](third-check-of-the-last-mends.md): A third check of the last mends
- [fourth-check-of-clients.md](fourth-check-of-clients.md): A fourth check of clients
- [fourth-check-of-fixes-to-give-ups.md](fourth-check-of-fixes-to-give-ups.md): Fourth check of the fixes to give-ups
- [fourth-check-of-fixes-to-restores.md](fourth-check-of-fixes-to-restores.md): Fourth check of the fixes to restores
- [fourth-check-of-fixes-to-writes.md](fourth-check-of-fixes-to-writes.md): Fourth check: the fixes to writes
- [fourth-check-of-operations.md](fourth-check-of-operations.md): A fourth check of operations
- [fourth-check-of-the-core.md](fourth-check-of-the-core.md): Fourth check of the core
- [fourth-check-of-the-last-mends.md](fourth-check-of-the-last-mends.md): Fourth check of the last mends
- [fourth-check-of-the-record.md](fourth-check-of-the-record.md): Fourth check of the record
- [tiles-of-topics.md](tiles-of-topics.md): Tiles of topics and of real values, and one proof for a block
- [tiles.md](tiles.md): Series tiles
- [time.md](time.md): Instants and wall-clock times
- [tools-and-declarations.md](tools-and-declarations.md): What the tools may assume of a table
- [transactions.md](transactions.md): Transactions
- [transport.md](transport.md): Calls between nodes: our own framing, not gRPC
- [trimmed-digests.md](trimmed-digests.md): Digests for trimmed batches
- [unreleased-work.md](unreleased-work.md): The work that was never released
- [vortex-or-pages.md](vortex-or-pages.md): Vortex, or our own pages
- [what-clients-keep-open.md](what-clients-keep-open.md): What clients keep open
- [what-the-ledger-deletes.md](what-the-ledger-deletes.md): What the ledger deletes
- [who-votes.md](who-votes.md): Who votes
- [wide-parity.md](wide-parity.md): Mending segments that differ between replicas
- [windows-on-all-cores.md](windows-on-all-cores.md): Windows, exports and first rows
- [writes.md](writes.md): Writing through SQL
