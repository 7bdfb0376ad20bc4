# What became of the exceptions

[The list of promises](../docs/promises.md#where-the-documents-take-something-back) ends with forty exceptions that the documents of `516628f` made.
Each is *gone* because its cause is, or is a *known issue* in the README, or stays as a *limit* for the reason given here. Names are those of the files in [bugs/](bugs).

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
