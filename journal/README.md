# The journal

Each entry tells one decision as it was made, with its numbers and wrong guesses. The tables say what was decided, and whether that still stands.
A *record* is a list or a measurement of its day. *Never released* marks [work that was abandoned](unreleased-work.md), as some sections of other entries also say.
Entries name releases by commit, and the [changelog](../CHANGELOG.md) has their numbers. An entry's own "0.1" or "0.2" may be older than that numbering.

- [bugs/](bugs) has a file for each bug since release 0.2: how it showed, its cause, the fix, its test and what the fix cost. Its name is that of its [case](../tests/promises/cases), if it has one. Those that are open are the [known issues](../docs/known-issues.md), and [bugs-found.md](bugs-found.md) has the earlier ones.
- [checks/](checks) has the logs of independent checks, and what came of their leads.

## The ledger

| entry | verdict | stands? |
| --- | --- | --- |
| [ledger](ledger.md) | One Raft group orders all batches, by group commit in ticks that also carry reads. | In part. Old records are now [sealed](sealing.md), and the [beat](one-beat-for-a-batch.md) is longer. |
| [returning-voter](returning-voter.md) | A restarted voter takes no part until it has heard from every quorum that it could have been in. | Yes |
| [who-votes](who-votes.md) | The leader promotes workers, and takes the best shape of voters that the living can fill. | Yes |
| [leader-loss](leader-loss.md) | Followers judge a leader's silence themselves, since the library's timers cannot be short enough. | Yes |
| [slow-and-cut-off-nodes](slow-and-cut-off-nodes.md) | A leader with late timers or slow syncs makes way, and a cut-off gateway refuses within seconds. | Yes |
| [consensus-thread](consensus-thread.md) | Raft and the connections between replicas have a thread that no query runs on. | Yes |
| [accepting-a-loss](accepting-a-loss.md) | `accept-loss` takes no empty disk for a witness, and revokes tokens that it cannot vouch for. | Yes |
| [sealing](sealing.md) | Workers keep old batches' records in manifests, and the ledger keeps a digest and a filter. | Yes |
| [admission](admission.md) | One rule admits a commit, and one lookup tells an identity's state. | Yes |
| [statuses-in-memory](statuses-in-memory.md) | A replica keeps each shard's recent records in memory, and queries share one list of statuses. | Yes |
| [reads-before-the-entry](reads-before-the-entry.md) | A read gets the snapshot before its tick's entry, so a refresh serves two ticks. | Yes, but a slow refresh now [begins ahead](latency-between-sites.md). |
| [bulky-calls](bulky-calls.md) | A large call between nodes is timed by its silence, and a long reply is pulled in pieces. | Yes |
| [catching-up-by-files](catching-up-by-files.md) | A replica that is behind the log borrows a near one's files, which the leader approves. | Yes |
| [audits](audits.md) | A replica is whole only once its batches agree with the ledger's count and digest. | Yes |
| [what-the-ledger-deletes](what-the-ledger-deletes.md) | It lists each place where the ledger deletes, with the evidence that it needs. | A record |

## Saving and placement

| entry | verdict | stands? |
| --- | --- | --- |
| [checking](checking.md) | One parser reads every value, and the sizes that a body claims are checked before anything is allocated. | Yes |
| [batch-formats](batch-formats.md) | Every format was timed, and a data frame's types now cost about what the table's own do. | A record |
| [placement](placement.md) | Producers are packed by their `cluster_by` value, and not hashed. | In part. A large fleet shares [pools](pools.md). |
| [pools](pools.md) | Beyond a table's first producers, homes go by ranges of hashes. | Yes |
| [homes](homes.md) | A batch enters at one of its replicas, so it crosses the network twice and not three times. | Yes |
| [regions](regions.md) | A partition's replicas, repair and diverted batches stay in one region. | Yes |
| [space of partitions](space-of-partitions.md) | Producers and their keys leave a partition before its disks fill, and a reserve takes the corrections. | Yes |
| [growth](growth.md) | New workers take over producers, old rows stay, and the key directory knows since when. | Yes |
| [copies](copies.md) | A copy travels as a delta against what its replica has seen. | In part. A [dictionary](series-dictionary.md) replaced each producer's context. |
| [series-dictionary](series-dictionary.md) | Each shard has one dictionary of series, which all producers' deltas use. | Yes |
| [table-coder](table-coder.md) | The coder learns the distribution of values, and assumes no bell curve. | Yes |
| [cost-of-saving](cost-of-saving.md) | Work before the log was dropped or made cheaper, such as decoding a copy on its own node. | Yes |
| [packing-once](packing-once.md) | A bulk load is packed once, and a new block is proved once. | Yes |
| [fixed-cost-of-a-batch](fixed-cost-of-a-batch.md) | It tried to cut the bytes that a batch costs beside its readings. | In part, [brought back](fewer-wake-ups.md) |
| [shapes-of-feeds](shapes-of-feeds.md) | Corrections, NULLs and floats are coded near their entropy, wherever they stand in a batch. | Yes |

## The network

| entry | verdict | stands? |
| --- | --- | --- |
| [transport](transport.md) | Calls use our own framing over TCP, since gRPC's envelope outweighs most messages. | Yes |
| [small-messages](small-messages.md) | Small messages share packets, and are coded against the last of their kind. | In part. The [beat](one-beat-for-a-batch.md) has changed. |
| [one-beat-for-a-batch](one-beat-for-a-batch.md) | Under a steady load, batches and queries share a beat of 100 ms. | Yes |
| [latency-between-sites](latency-between-sites.md) | Between far sites a lone batch is copied at once, claims skip the beat, and slow refreshes begin ahead of their queries. | Yes |
| [fixed-costs](fixed-costs.md) | It tried to cut the CPU of a request, a tick and a wake-up. | In part, [brought back](fewer-wake-ups.md) |
| [fewer-wake-ups](fewer-wake-ups.md) | A page is made when it can leave, and a busy worker does its chores in strides. | Yes |
| [link-time-optimisation](link-time-optimisation.md) | The release is built without either. Link-time optimisation gains nothing at the full scale, and a guided build saves about a seventh but needs two builds and a further tool. | Yes |

## The store

| entry | verdict | stands? |
| --- | --- | --- |
| [store](store.md) | A shard is a WAL and segments that vouch for themselves, with no file that lists them. | In part. Segments now hold [tiles](tiles.md). |
| [segments](segments.md) | Segments packed rows densely, in place of each batch's copy. | No. See [tiles](tiles.md). |
| [tiles](tiles.md) | A segment holds matrices of series by time, with totals. | Yes |
| [tiles-of-topics](tiles-of-topics.md) | A topic's batches make a sparse matrix, and each series is packed in its own unit. | Yes |
| [vortex-or-pages](vortex-or-pages.md) | We pack our own pages, since the gain lies in a layout that Vortex does not supply. | Yes |
| [compaction](compaction.md) | Segments merge in tiers, and memory does not grow with the number of batches. | Yes |
| [store-structure](store-structure.md) | A shard is several small types, and verification is always on. | Yes |
| [summaries-on-disk](summaries-on-disk.md) | Rollups and key dictionaries are checkpointed, in pages over ranges of time. | Yes |
| [deleting-files](deleting-files.md) | It lists each place where the store deletes, with the evidence that it needs. | A record |

## Replicas and repair

| entry | verdict | stands? |
| --- | --- | --- |
| [repair](repair.md) | The replica that lacks a batch fetches it, whatever the cause. | In part. Large gaps are filled by [files](shipping-files.md). |
| [shipping-files](shipping-files.md) | Repair takes whole segments first, and then the batches that are left. | Yes |
| [shipping-marks](shipping-marks.md) | A replica that is far behind takes a peer's list of superseded rows, after the segments. | Yes |
| [equal-segments](equal-segments.md) | Replicas agree on their segments' boundaries, so that they can mend each other's pages. | Yes |
| [wide-parity](wide-parity.md) | A segment that differs between replicas gets more parity. | Yes |
| [last-copies](last-copies.md) | A copy that may be the last is kept, under a new identity if need be. | Yes |

## Keys and corrections

| entry | verdict | stands? |
| --- | --- | --- |
| [claims](claims.md) | The ledger records each key's owner, so all versions of a key meet in one partition. | Yes |
| [parts](parts.md) | A batch with rows for several owners is saved as parts of one commit. | Yes |
| [key-pages](key-pages.md) | Directories keep fingerprints of 48 bits, as gaps in sorted pages. | In part. Look-ups now read [runs](directory-runs.md). |
| [directory-runs](directory-runs.md) | Owners are looked up in tiered runs, which are derived from the ledger's journal. | Yes |
| [point-reads](point-reads.md) | A shard has one table of series, and a guide in memory leads to a correction's old row. | Yes |
| [corrections-ahead](corrections-ahead.md) | The usual corrections need no election, an asked replica finds their old rows before the commit, and scans hold no lock that a refresh needs. | Yes |
| [patches](patches.md) | Scans cache each tile's losers and true totals, blocks follow the key, and a new stray opens only its group. | Yes |
| [keys-at-the-full-scale](keys-at-the-full-scale.md) | `corrected` counts at the full scale for two minutes. It misses its marks on bytes, cores and recovery. | A record |
| [where-the-time-goes](where-the-time-goes.md) | On 21 machines in three sites, with all its scans and for twenty minutes, the main job does not count. | A record |
| [look-ups-of-owners](look-ups-of-owners.md) | A worker's look-up of owners waits for no feed, and probes only for new keys. | Yes |
| [parts-ahead](parts-ahead.md) | A batch is routed on arrival, and its small parts leave before its beat. Commits are compact, and new identities read no index. | Yes |
| [flat-profile](flat-profile.md) | A first load models no copy that travels as a delta, and claims keys before the window. The steady state has no large step left. | Yes |
| [idle-class](idle-class.md) | A scan's steps run in the scheduler's idle class, and are raised if they starve. | Yes |
| [scans-at-the-peak](scans-at-the-peak.md) | A thread that waits for a scan's lock lends it its priority, and pages of marks have their own cache and are written between steps. | Yes |
| [scans-of-young-rows](scans-of-young-rows.md) | Runs of the log are cached as blocks that are sorted by their labels, and segments are merged once scans have paid for it. | Yes |
| [main-job-on-21-machines](main-job-on-21-machines.md) | Where the time goes at the full size after the work on scans, latency, stragglers, bytes and loading. | A record |
| [own-keys](own-keys.md) | A worker proves its keys by its rows, and hears of a hand-over before it can be refused. | Yes |
| [superseded-rows](superseded-rows.md) | Each replica works out by itself which of a key's rows count, and scans mask the rest. | Yes |
| [resolver-backlog](resolver-backlog.md) | The resolver divides its work by snapshots, and slows writers when it is behind. | Yes |
| [limits-of-the-resolver](limits-of-the-resolver.md) | One recount serves many retractions, pages are cut by key, and chores take grants from the pool. | Yes |
| [loading-across-sites](loading-across-sites.md) | The window for new keys follows the round trip, and bulk senders compress. | Yes |
| [turns-of-bulk-rows](turns-of-bulk-rows.md) | A large batch waits for a turn before its commit, while its shard has readers. | Yes |
| [sorted-elections](sorted-elections.md) | Many contested keys are settled by one sort, and not by a search for each. | Yes |
| [wholesale-marks](wholesale-marks.md) | A large update's old rows are found by one scan. Its readers still wait for over 2 s. | Yes |
| [guides-of-topics](guides-of-topics.md) | A topic's guides keep its times as offsets, and have a cache of their own. | Yes |
| [subtraction](subtraction.md) | Caches and rollups subtract the rows that have ceased to count. | Yes |
| [cost-of-corrections](cost-of-corrections.md) | Corrections miss the mark of 1.5 times the plain run, and this traces where the bytes go. | A record |
| [corrections-at-the-mark](corrections-at-the-mark.md) | It brought the small scale's corrections within that mark. | Never released |

## Removal, erasure and expiry

| entry | verdict | stands? |
| --- | --- | --- |
| [removals](removals.md) | A retraction is a tombstone, and a `DELETE` is a predicate that scans apply. | Yes |
| [erasure](erasure.md) | Workers rewrite their files in rounds, and the ledger then forgets the predicates. | Yes |
| [trimmed-digests](trimmed-digests.md) | Two replicas agree on a trimmed batch's new digest before either deletes a row. | Yes |
| [what-clients-keep-open](what-clients-keep-open.md) | An erasure ends the staged batches and open results that may hold its rows. | Yes |
| [looking-back](looking-back.md) | An erasure leaves a gap, and bars only the looks back that meet it. | Yes |
| [times-of-snapshots](times-of-snapshots.md) | The leader stamps each entry, so `as_of` a time is exact or refused. | Yes |
| [provisional-gaps](provisional-gaps.md) | A partition erases only once it has reported what the removal takes. | Yes |
| [retention](retention.md) | A watermark for each table rises by the ledger's own time. | In part. A longer retention leaves a [floor](floors.md). |
| [floors](floors.md) | Each span of snapshots has its own watermark, so a longer retention takes late batches. | Yes |
| [expired-times](expired-times.md) | Each rise of a watermark leaves a gap with the times that it took. | Yes |
| [pinned-rows](pinned-rows.md) | A query that expiry keeps overtaking has its rows pinned. | Yes |
| [state-tables](state-tables.md) | A lasting view folds expiring rows into a hidden table of ordinary batches. | Yes |
| [background-work](background-work.md) | Long work is joined and not cancelled, and stalled work is named in `problems`. | Yes |

## SQL

| entry | verdict | stands? |
| --- | --- | --- |
| [sql](sql.md) | DataFusion binds and executes, with our own scalars and one pass of typing. | Yes |
| [dialect](dialect.md) | An expression gives PostgreSQL's value or an error. | Yes |
| [numerics](numerics.md) | Means and roots are decimals of 35 digits, packed so that they sort as integers. | Yes |
| [time](time.md) | Wall-clock times are a second type that only typing knows. | Yes |
| [session-zones](session-zones.md) | Typing makes the session's zone an argument, so no stored form has it. | Yes |
| [buckets-across-changes](buckets-across-changes.md) | A bucket in a zone is all the time from its start until the next, by a function of version 12. | Yes |
| [first-matches-and-recursion](first-matches-and-recursion.md) | `LATERAL … LIMIT`, `WITH RECURSIVE` and compound statements need no new stored format. | Yes |
| [declarations](declarations.md) | Schemas, defaults and checks live in the catalog, and stores and scans know nothing of them. | Yes |
| [points-in-names](points-in-names.md) | A schema `s` and a table called `"s.t"` exclude each other. | Yes |
| [reasons-of-errors](reasons-of-errors.md) | An error carries its reason, and no program reads its words. | Yes |
| [postgres-wire](postgres-wire.md) | PostgreSQL's catalog is a file of views that our own planner runs. | Yes |
| [everyday-statements](everyday-statements.md) | It added statements that a new user is likely to write. | Yes |
| [filling-gaps](filling-gaps.md) | TimescaleDB's gap filling becomes ordinary steps of the typed plan. | Yes |

## Writes through SQL

| entry | verdict | stands? |
| --- | --- | --- |
| [transactions](transactions.md) | The gateway keeps a transaction's steps, and commits them as one command. | Yes |
| [writes](writes.md) | Rows are copied to their replicas at once, and one command names them all. | Yes |
| [corrections-through-sql](corrections-through-sql.md) | `UPDATE`, `MERGE` and `ON CONFLICT` find their rows by a query, and check them before the commit. | Yes |
| [redoing-keys](redoing-keys.md) | A large `UPDATE` redoes only the keys that others have changed, and locks only for the last of them. | Yes |
| [binding](binding.md) | A statement is bound once, all its queries run under that catalog, and one cache keeps the plans. | Yes |
| [statement-context](statement-context.md) | A statement's inner requests share one record of reads, and one deadline. | Yes |
| [lifetime-of-updated-rows](lifetime-of-updated-rows.md) | An updated row expires when its first batch would have. | Yes |
| [retracting-updated-batches](retracting-updated-batches.md) | Updated rows get a new batch whose identity names the old one. | Yes |
| [rewriting-batch-by-batch](rewriting-batch-by-batch.md) | A rewriting `ALTER TABLE` gives each batch a successor. | Only until an upgrade from 0.5 is finalized |
| [shared-batches](shared-batches.md) | Beyond 16,384 old batches, each updated row records its origin. The marks of `load` stay batches. | Yes |
| [fills-on-reading](fills-on-reading.md) | Older rows get a default or a new type when they are read, and a hidden column tells them. | Yes |

## Aggregates

| entry | verdict | stands? |
| --- | --- | --- |
| [exact-states](exact-states.md) | Sums and variances are kept exactly and rounded once, so no order of merging changes them. | Yes |
| [sketches](sketches.md) | Distinct counts use UltraLogLog, and each sketch keeps its bound after any merges. | Yes |
| [pairs-and-grouping-sets](pairs-and-grouping-sets.md) | Two arguments are folded as one, and grouping sets share one pass. | Yes |
| [adaptive-folding](adaptive-folding.md) | A group travels as its rows when those are smaller than its states. | Yes |
| [many-groups](many-groups.md) | Each column numbers its values, and a group's key is a tuple of numbers. | In part. Its forking and spilling were [replaced](partitioned-aggregation.md). |
| [many-groups-as-integers](many-groups-as-integers.md) | Each step of grouping, windows and exports works on integers. | In part. Its design of aggregation was [replaced](partitioned-aggregation.md). |
| [partitioned-aggregation](partitioned-aggregation.md) | Each core folds or sorts, and ranges of keys are the unit of merging, spilling and shuffling. | Yes |
| [rooflines-of-aggregation](rooflines-of-aggregation.md) | It measured how far aggregation is from the hardware's limits. | Never released |

## Scans, rows and joins

| entry | verdict | stands? |
| --- | --- | --- |
| [filters](filters.md) | The store applies the whole filter, exactly. | Yes |
| [levels](levels.md) | An expression is evaluated once for each series or time where it can be, and not for each row. | Yes |
| [parallel-scans](parallel-scans.md) | A long scan has one queue of segments, and a fold for each core. | In part. The rules for forking have changed. |
| [cpu](cpu.md) | Profiles of a slice of the full scale made scans and copies cheaper. | In part. Scans now read [tiles](tiles.md). |
| [lookups](lookups.md) | A query for one meter asks only the partitions that have it. | Yes |
| [streamed-rows](streamed-rows.md) | Rows are sorted by every column, so any replica can go on where another failed. | Yes |
| [windows-on-all-cores](windows-on-all-cores.md) | Each core sorts its own rows, and windows run on ranges side by side. | Yes |
| [series-order](series-order.md) | It read windows and exports in the order of series, without a sort. | Never released |
| [analysts-classes](analysts-classes.md) | Each class of the analysts' queries against its mark, with its profile. | Yes |
| [merged-runs](merged-runs.md) | Rows in runs of a series are merged and not sorted, and a second aggregate runs on the workers. | Yes |
| [joins](joins.md) | The large table stays where it is, and the small side becomes lookups in its fragment. | Yes |
| [partitioned-joins](partitioned-joins.md) | Each partition fetches its own share of a side that is too large for the gateway. | Yes |
| [many-to-many-joins](many-to-many-joins.md) | Workers pair a row with each of its matches. | Yes, but for full joins |
| [what-was-in-force](what-was-in-force.md) | Ranges are searched, `ASOF JOIN` is a window over its side, and joins follow windows on the workers. | Yes |

## Distributed queries and caches

| entry | verdict | stands? |
| --- | --- | --- |
| [merge-tree](merge-tree.md) | Partials merge up a tree that is not planned, and their coverage makes that safe. | Yes |
| [locality](locality.md) | A key directory proves that one partition has a group, which is then finished there. | Yes |
| [one-interface-to-directories](one-interface-to-directories.md) | Queries see the census and the claims through one interface. | Yes |
| [rounds](rounds.md) | Top groups, `HAVING` and exact percentiles are found by thresholds, in a few rounds. | Yes |
| [shuffle](shuffle.md) | Groups that are too many for a tree are merged by ranges of keys on many nodes. | Yes |
| [busy-replicas](busy-replicas.md) | A busy worker declines a scan, which goes to another replica. | Yes |
| [stragglers](stragglers.md) | A piece of a scan that is late for want of a core is repeated, and a worker that stays slow is passed over for longer and longer. | Yes |
| [standing-questions](standing-questions.md) | A gateway keeps a dashboard's groups, and fetches only what is new. | In part. [One cache](planner.md) now does this. |
| [crowds](crowds.md) | Nearly equal queries shared a clock reading, or one wider query. | No. See [planner](planner.md). |
| [planner](planner.md) | One pure planner chooses a query's steps, over one cache of partials. | Yes |
| [repeated-queries](repeated-queries.md) | A gateway keeps plans and finished results by their text. | Yes |
| [shared-refreshes](shared-refreshes.md) | One gateway refreshes a busy dashboard for the others, if a view serves it. | Yes |
| [bytes-of-scans](bytes-of-scans.md) | A first asking sends only a sample of the strays, and goes through no merger up to 256 partitions. | Yes |
| [shard-changes](shard-changes.md) | One type says how a shard has changed, and one function what that means for any cache. | Yes |
| [caches](caches.md) | It lists each cache with all that can change its value. | A record |

## Memory, overload and security

| entry | verdict | stands? |
| --- | --- | --- |
| [memory](memory.md) | Memory is claimed from a budget before it is used. | In part. [Sandboxes](isolation.md) replaced the room for statements. |
| [isolation](isolation.md) | Planning and work of unknown cost run in child processes that can be killed. | Yes |
| [overload](overload.md) | Long scans run at a low priority, so that a stall does not feed itself. | In part. The [scheduler](scheduler.md) now admits them. |
| [scheduler](scheduler.md) | One scheduler orders all work by class, and a scan is admitted once, at the gateway. | Yes |
| [security](security.md) | A node is either open on loopback or wants TLS and tokens, which it checks under a lease of a second. | Yes |
| [security-barriers](security-barriers.md) | A barrier view reads tables that its token cannot name, and only comparisons pass it. | Yes |

## Tools

| entry | verdict | stands? |
| --- | --- | --- |
| [loader](loader.md) | A file's batches are named by its name, its first row and their position. | Yes |
| [file-dialects](file-dialects.md) | `load` works out how a file is written, and stops where two readings fit. | Yes |
| [load-without-guesses](load-without-guesses.md) | A night is settled whole by a file's order, or counted as `--repeated-hour` says. | Yes |
| [exports-that-mislead](exports-that-mislead.md) | `load` settles autumn's repeated hour by the file's order, and stops at totals and spans. | Yes |
| [tools-and-declarations](tools-and-declarations.md) | A tool's batch names the declaration on which it rests. | Yes |
| [kafka](kafka.md) | The consumer's offsets are in the ledger, and a commit compares and swaps them. | Yes |
| [messages-and-exports](messages-and-exports.md) | Arrays, Protobuf and changes go through a staging table, and `load` joins a date to its time. | Yes |
| [kafka-fingerprints](kafka-fingerprints.md) | A hash of the last record tells whether a log is still the same. | Yes |
| [kafka-identity](kafka-identity.md) | One thing names the row that a record changes, and one rewriter checks the fields of every format. | Yes |
| [backup](backup.md) | A backup is Parquet that also keeps each row's batch and the removed identities. | Yes |
| [incremental-backups](incremental-backups.md) | A keyed table's files have all versions, and the ledger says which files a removal has touched. | Yes |
| [earlier-backups](earlier-backups.md) | Replaced backups stay for a week, and share their files. | Yes |
| [restoring-by-workers](restoring-by-workers.md) | Workers decode and copy a keyed table's batches, and a gateway commits them in order. | Yes |
| [buckets](buckets.md) | A backup retries for ten minutes if its bucket falters. | In part. It trusts ETags only when told to. |
| [restoring-beside-backups](restoring-beside-backups.md) | A restore holds its snapshot by a file in the destination. | Yes |
| [console](console.md) | The console is one page of plain modules, with one library for charts. | Yes |
| [processes](processes.md) | A local node is known to be running by a locked file that it inherits. | Yes |

## Formats and upgrades

| entry | verdict | stands? |
| --- | --- | --- |
| [migration](migration.md) | A node converts its whole folder before it serves, and one voter converts the ledger. | Yes |
| [rolling-upgrades](rolling-upgrades.md) | The ledger has one active version, which an operator raises. | Yes |
| [dropping-version-11](dropping-version-11.md) | What only ran beside release 0.5 is deleted, and its successors are tested on recorded disks. | Yes |
| [tagged-encoding](tagged-encoding.md) | A value is stored by position if that can hold it, and otherwise as MessagePack with names. | Yes |

## Building and testing

| entry | verdict | stands? |
| --- | --- | --- |
| [libraries](libraries.md) | We write only what is particular to the product, and borrow the rest. | Yes |
| [build-times](build-times.md) | The build's and CI's settings were chosen by timing each step. | Yes |
| [fault-tests](fault-tests.md) | One checker judges histories, from both a seeded simulation and real processes. | Yes |
| [simulated-edits](simulated-edits.md) | The simulation runs `UPDATE`, `MERGE` and `ALTER TABLE` against a model. | Yes |
| [testing-sql](testing-sql.md) | Random queries are compared with a recomputation, and not with written results. | Yes |
| [differential-fuzzer](differential-fuzzer.md) | Nearly equal queries are asked under changes and faults, to catch a wrong cache. | Yes |
| [checking-migrations](checking-migrations.md) | The history check also alters tables and retentions, in several schemas. | Yes |
| [checkers-without-excuses](checkers-without-excuses.md) | No checker may pass beside a broken promise, and planted errors test that. | Yes |
| [cases-in-ci](cases-in-ci.md) | CI runs every case that has no line saying why it is nightly. | Yes |
| [full-disks](full-disks.md) | Real disks that filled up lost nothing that was confirmed. | A record |

## Measurements and history

| entry | verdict | stands? |
| --- | --- | --- |
| [benchmark](benchmark.md) | The kernel counts the bytes, and every answer is checked. | Yes |
| [real-traffic](real-traffic.md) | The benchmark also has topics, real values, corrections and larger fleets. | Yes |
| [peers](peers.md) | ClickHouse is measured by a script in the repository, on the same rows. | Yes |
| [baseline](baseline.md) | The first version moved 443 times the bytes of a later one. | A record |
| [full-scale](full-scale.md) | It tells what 600 nodes first broke, and what was changed. | A record |
| [other-workloads](other-workloads.md) | Three other workloads showed where the shortcuts fail. | A record |
| [capacity-with-keys](capacity-with-keys.md) | With keys and corrections, one machine carries a tenth of the full scale's readings. | A record |
| [cost-of-the-fixes](cost-of-the-fixes.md) | It sums what each release's fixes cost the benchmark. | A record |
| [past-runs](past-runs.md) | It has every figure up to 0.3, with the worse runs. | A record |
| [past-fixes](past-fixes.md) | It lists what each release mended. | A record |
| [regional-on-one-machine](regional-on-one-machine.md) | The regional scale runs without a failure, and misses its limits. | A record |
| [national-fleet](national-fleet.md) | It ran the regional and national scales on many machines. | Never released |
| [runs-of-0.2](runs-of-0.2.md) | It timed the abandoned work. | Never released |
| [unreleased-work](unreleased-work.md) | An abandoned line of work was dropped, and its fixes came back one by one. | Yes |
