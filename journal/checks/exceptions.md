# What became of the exceptions

The documents of `516628f` made [forty exceptions](#the-exceptions-as-they-were-made) to the promises.
Each is *gone* because its cause is, or is a *known issue* in the README, or stays as a *limit* for the reason given here. Names are those of the files in [bugs/](../bugs).

| | is | because |
| --- | --- | --- |
| X1 | gone, but for a limit | A ledger that has forgotten is noticed: `ledger/two-voters-forget-unnoticed`, `ledger/late-witness-is-overruled`. What remains is `ledger/only-witnesses-share-an-absent-site`. If all nodes are put back, no disk has anything to notice it by. |
| X2 | as X1 | The witnesses notice this too. It was [tried](suspicions-ledger.md) with three voters, and lost nothing. |
| X3 | gone, but for a limit | A sole voter waits for every seed: `ledger/sole-voter-backup-serves-alone`. If neither its disk nor its settings name another node, it has nobody to ask. |
| X4 | gone, but for a limit | A flipped bit is mended from parity: `store/rot-in-different-batches`. Nobody can know of rot before the bytes are read again. |
| X5 | gone, but for known issues | Rows are proven before they are read or shipped: `store/shipped-segment-unproven`, `store/erasure-voids-digests`, `store/wrong-value-before-audit`. What remains is `store/trimmed-batch-unproven`. |
| X6 | a limit | The rows are on no disk. Queries wait, are refused, or name what they lack. |
| X7 | gone, but for a known issue | Damaged copies mend each other, and a lost manifest is made again from the segments: `ledger/give-up-destroys-surviving-rows`. What remains is `ledger/old-manifest-unguessable`. |
| X8 | gone | `ledger/give-up-destroys-surviving-rows` |
| X9 | gone | `ledger/give-up-revives-truncated`, `ledger/give-up-revives-retracted` |
| X10 | gone | `ledger/give-up-swallows-other-rows` |
| X11 | gone | `ledger/given-up-counts-removed` |
| X12 | gone | `ledger/lost-tombstones-unlistable` |
| X13 | gone, but for a limit | The record is backed up: `tools/backup-forgets-losses`. Rows that return stay given up, since producers may have sent them again under other identities, and they would then count twice. Every answer names the loss. |
| X14 | gone | `ledger/dropped-table-unhealthy-unnamed` |
| X15 | gone, but for a limit | Nothing is deleted: `store/old-folder-deletes-last-copy`. If every replica is older than an erasure, the partition refuses until an operator chooses. To tell the removed rows from the others would take the `WHERE`, which the erasure had to destroy. |
| X16 | gone | `store/sole-replica-old-folder` |
| X17 | gone, but for a limit | Keys and `cluster_by` values are erased: `store/erasure-keeps-directory-keys`, `store/erasure-keeps-cluster-key`. Backups, retired folders and logs are in no member's folder, and beyond the cluster's reach. A batch's digest must stay, or its retry could not be told from other rows. The short hash of a `cluster_by` value stays for pruning, by choice: it is not the value, but can confirm a guess. |
| X18 | gone, but for a limit | Open transactions no longer hold it up: `store/erasure-waits-for-other-table`. A backup of one snapshot needs that snapshot's rows until it ends (P53). A lacking batch may return with removed rows, so `done` would be untrue, and so may a log file that cannot be opened. No disk can be rewritten in less time than that takes. |
| X19 | gone | `ledger/undrop-one-slow-clock` |
| X20 | gone | `ledger/retention-future-row`, `ledger/set-retention-trusts-clocks`, `ledger/purge-trusts-clocks`. The price is `ledger/founded-under-slow-clocks`, a known issue. |
| X21 | a limit, of time only | The identities of sealed batches lie with their partitions. While those are away, to take the batch might count it twice. Keeping every identity on every voter would avoid it, at a size that grows without bound. |
| X22 | gone after a minute, a limit before | `ledger/restart-with-one-voter-down`. A restarted voter may have an old disk (P43), and then only the absent one may have a confirmed entry. |
| X23 | mostly gone | `ledger/full-disks-lock-the-ledger`, `ledger/slow-links-never-lead`. A gateway that is cut from the leader has another voter take over, which costs seconds and no answer. |
| X24 | gone | `ledger/uneven-seats-healthy`, `saving/lone-worker-never-replaced` |
| X25 | gone, but for a limit | A lone node is its own witness: `ledger/single-node-forgets-silently`. There cannot be more copies than nodes. |
| X26 | gone, but for a limit | Spills, cursors, sessions, fetches, unread answers and connections have budgets: `safety/spill-fills-the-disk` and its neighbours. They fit into the whole: `safety/budgets-add-up-to-more`. Messages in flight, the ledger's cache and each core's work grow with the nodes and the cores, and not with what clients send. They could be counted, but no case breaks P51 by them. |
| X27 | gone | `query/delete-counts-in-part`, `txn/delete-counted-twice` |
| X28 | gone, but for a limit | `txn/delete-takes-later-rows`. A `DELETE` that is sent again is a new statement, as in PostgreSQL, and has no identity by which to know it. |
| X29 | gone | `txn/change-after-503` |
| X30 | gone, but for a known issue | A name that has changed its meaning is refused: `txn/isolation-ignores-names`, `txn/as-of-other-table`, `txn/as-of-binds-anew`. What remains is `txn/combined-rename-before-the-upgrade`. |
| X31 | a limit, now stated in the answer | `query/partial-answer-invents-rows`. Whether such a row is true depends on the rows that are out of reach. The answer has a caveat, and calls no column exact. |
| X32 | gone | `query/picked-by-estimate-called-exact` |
| X33 | gone, but for a known issue | `ledger/longer-retention-refuses-late-rows`. What remains is `ledger/expiry-bars-late-rows`. |
| X34 | gone, but for a limit | `query/broken-stream-looks-whole`. CSV has no mark for its end, so if the gateway dies, only HTTP's missing last chunk and a cut line can tell. |
| X35 | gone | `safety/token-follows-the-name`, `safety/request-outlasts-revoke`, `safety/relayed-change-outlasts-revoke` |
| X36 | gone | `tools/kafka-refilled-offsets`, `tools/kafka-refilled-before-the-upgrade`, `tools/kafka-refilled-while-idle` |
| X37 | gone | Dead letters and rows are one commit: `tools/kafka-dead-letter-lost`. |
| X38 | gone, but for a limit | `tools/load-similar-names`, `tools/load-renamed-file`, `tools/load-copy-after-truncate`. What remains is `tools/load-before-the-upgrade`. A file of the same name that begins with all the bytes of a loaded one cannot be told from that file, grown. Nor can half a line be told from a whole one, if the whole one was never loaded. |
| X39 | gone, but for a limit | No wrong answer passes through a tie. What a tie decides is not checked, since that would mean a search of all orders, and `verify` then exits with 3. |
| X40 | gone, but for limits | Strangers and greedy tokens give way: `safety/idle-connections-shut-out`, `safety/one-token-takes-all-connections`. No promise covers the rest. A node that holds the rows and the keys cannot be kept from them, and a volume can be encrypted. |

## The exceptions as they were made

These are the exceptions that the documents made at that commit. Each weakens the promise named beside it. Being written down does not make it right.
Where the information is physically gone (marked *gone*), the promise that remains is that nobody is given a wrong answer in silence.

| | exception | in | weakens |
| --- | --- | --- | --- |
| X1 | Two voters that lose synced data together, or several nodes restored at once, make the ledger forget confirmed batches, "and no node will notice". | guarantees, Limits | P1, P25, P43 |
| X2 | A former voter that returns restored or wiped counts as one of those two, though `healthy` does not wait for it. | guarantees, Limits | P43, P50 |
| X3 | A disk from when a node was the only voter serves alone, without the later batches, unless a seed answers as it starts. | guarantees, Limits | P2, P43 |
| X4 | `healthy` knows of rot only once it is found, and one flipped bit costs a replica a whole tile or block. | guarantees, Limits | P1, P50 |
| X5 | A shipped segment's rows are not hashed again, nor those of a batch that an erasure may have touched, so a wrong value can spread. | guarantees, Limits | P13 |
| X6 | A batch whose every copy is destroyed is lost (*gone*). | guarantees, Limits | P1 |
| X7 | A manifest whose every copy is destroyed leaves its batches unlistable and the cluster unhealthy; one flipped bit destroys a copy, and a replica that was dead at the sealing has none. | guarantees, Limits | P4, P7, P44 |
| X8 | An epoch without a manifest is given up whole, even if some of its rows survive. | operations.md | P1, P49 |
| X9 | After a give-up, a retry brings back a batch that was truncated, or retracted with its tombstone in a lost manifest. | guarantees, Limits; operations.md | P28, P31 |
| X10 | After a give-up, other rows under a retracted identity are called a duplicate, and not refused. | operations.md | P5 |
| X11 | `lost` and `given_up` also count batches that had been retracted or replaced. | operations.md | P49 |
| X12 | With a lost manifest of tombstones, a table may be neither listed, verified nor backed up. | operations.md | P7, P44, P53 |
| X13 | Given-up batches stay given up even if their rows come back; the record of them is not backed up, so a restored table's answers do not name them. | operations.md; backup.md | P1, P26, P49 |
| X14 | A dropped table with destroyed batches keeps the cluster unhealthy, and the status does not name it. | operations.md | P44 |
| X15 | A node on an older copy of its folder drops all batches from before the last erasure, so putting back all replicas of a partition loses them. | operations.md | P1, P43 |
| X16 | If a partition's only replica starts on an older copy, its removed rows count again. | operations.md | P28, P32, P43 |
| X17 | Not erased: backups, a retired node's folder, the log of statements, the ledger's ranges of `cluster_by` values and times, and fingerprints of keys. | operations.md | P32 |
| X18 | An erasure may be late: it waits for a backup, an open transaction and a partition that lacks batches, and needs a third of its time to suffice. | guarantees 7; backup.md; operations.md | P32 |
| X19 | A voter whose clock is slow when a table is dropped can shorten the time for `UNDROP`. | guarantees, Limits | P41, P47 |
| X20 | Batches expire early if most voters' clocks and one row are ahead; `SET (retention)` and the purge of a dropped table trust the clocks alone. | guarantees, Limits | P1, P33, P41, P47 |
| X21 | A new batch may be mistaken for a sealed one and get a 503 while a partition is out of reach; so do replays and listings of sealed batches. | guarantees | P46 (time only) |
| X22 | With three voters and one down, restarting a second stops the cluster until the first is back. | guarantees, Limits | P44, P46 (time only) |
| X23 | A gateway must reach the leader itself, and one whose disk is full serves nothing; round trips over 250 ms keep unseating the leader. | guarantees, Limits | P46 (time only) |
| X24 | A cluster may have half its voters in one site and yet be `healthy`; a worker that is alone in its site is not replaced. | guarantees, Limits | P46, P50 |
| X25 | A cluster of one or two nodes confirms on fewer copies, and one node alone cannot tell rot in its ledger's last record from a torn write. | guarantees, Limits | P1 |
| X26 | Some memory is in no budget, and spilled sorts may take 100 GB of a gateway's disk. | guarantees, Limits; configuration.md | P45, P51 |
| X27 | A `DELETE`'s count can miss rows that it removes, and a row on which its `WHERE` fails is kept without an error if it was not counted. | sql.md | P21, P28 |
| X28 | A `DELETE` in a transaction also takes matching rows that others save before the `COMMIT`; a repeated `DELETE` or `TRUNCATE` takes those saved in between. | clients.md; guarantees | P21, P29 |
| X29 | A lone change to the catalog over HTTP may have been made after a 503, which is not called an unknown outcome. | guarantees | P36 |
| X30 | `REPEATABLE READ` looks tables up in the newest catalog, and `as_of` shows the present names. | clients.md; sql.md | P20, P38 |
| X31 | In a partial answer with an outer join or `NOT EXISTS`, there may be rows that the complete answer has not. | sql.md | P27 |
| X32 | Rows picked by an estimate are called exact, though the true value might have picked others. | sql.md | P23 |
| X33 | After a longer retention is set, batches from before the old limit stay refused. | sql.md | P9 |
| X34 | A streamed CSV or Arrow answer that fails is valid as far as it goes; only the missing last chunk tells. | http.md | P19, P26 |
| X35 | A token that is limited to tables goes by name, so a rename changes what it reaches; a request that is running may outlast `revoke`. | operations.md; sql.md | P59 |
| X36 | Kafka records whose offsets were filled anew after an unclean election are passed over in silence. | kafka.md | P55 |
| X37 | If the table is altered between a batch's dead letters and its rows and the consumer dies, records may be dead letters twice, or in both tables. | kafka.md | P55 |
| X38 | `load` takes a new file with an old one's name and first row for the old one, and a renamed file for a new one. | getting-started.md | P56 |
| X39 | `verify` does not check answers in which rows tie in a window's order. | sql.md | P57 |
| X40 | Nodes trust their peers; anyone who reaches a port can take all its connections; data is not encrypted on disk. | guarantees; operations.md; testing.md | P45, P58 |
