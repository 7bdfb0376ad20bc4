# The exceptions of 02dc40cf

An independent reading of that release's documents found 53 places where they take back a promise or contradict each other. Each is mended, unavoidable, or open with a case that is expected to fail.
A name with a slash is a case or a file in [bugs/](../bugs). The `leads-of-` files say what was run.

| | exception | outcome |
| --- | --- | --- |
| X1 | An erasure bars looks back at other rows. | Mended: pairs/erasure-bars-other-months-and-meters, pairs/retraction-bars-other-districts. A retraction still bars all meters of its times and districts, since to know more is to remember who was erased. |
| X2 | An erasure waits for other tables. | Mended: pairs/erasure-waits-for-other-tables. |
| X3 | An erasure is half a minute late. | The likely cause, a slow attempt, is mended, and so is pairs/erasure-outlasts-a-short-deadline. |
| X4 | A rebuilt manifest misjudges keyed replays. | Mended. |
| X5 | One row stops a table's expiry in silence. | Mended: known/failing-view-stops-expiry. |
| X6 | A rewriting `ALTER` ends retractions. | [Mended](../rewriting-batch-by-batch.md) up to 16,384 batches. Open: known/many-batches-are-mixed. |
| X7 | A dropped column stays on disks. | Mended for backups: known/dropped-column-stays-in-backups. The disks keep it, since by P40 an `ALTER` changes no saved row. |
| X8 | A cut-off gateway stops its site's workers. | It did not repeat. The page is corrected. |
| X9 | `healthy` without reading the files. | Mended: replicas/healthy-over-a-damaged-file. |
| X10 | A backup trusts ETags. | Mended: backups/decayed-file-is-kept. |
| X11 | A tombstone is no dead letter. | Open: connectors/kafka-hides-a-tombstone. A dead letter would break what kafka.md has promised, and a deletion is a new feature. |
| X12 | Catalog queries find no keys, and system tables omit a slow gateway. | Mended: known/catalog-query-finds-no-keys and known/silent-gateway-is-left-out. |
| X13 | A row is taken for a header. | Mended where the file shows it: intake/load-takes-a-row-for-the-header. Otherwise nothing tells the two apart. |
| X14 | An upgrade changes `time_bucket` and some zones. | Unavoidable by now. `02dc40cf` has made both changes, and a stored text does not name its release. |
| X15 | Limits beyond `detailed_batches`. | Expiry and lost manifests are mended. A partial look back is refused, since only the missing partition knows what it lacks. |
| X16 | No look back at a lasting view. | Mended: known/lasting-view-bars-a-look-back. `verify` cannot recompute expired rows. |
| X17 | Tokens and `as_of` trust wall clocks. | Tokens are mended. A time has no other source. |
| X18 | A longer retention refuses late batches. | Mended: ledger/expiry-bars-late-rows. [Open](../floors.md#what-is-still-refused) for keyed and restored tables: ledger/keyed-table-bars-late-rows. |
| X19 | A removed loss delays expiry. | Mended: ledger/shorter-retention-waits-for-a-removed-loss. |
| X20 | A backup may fail. | Purges are mended: tools/backup-outrun-by-purges. Without a partition there is no snapshot to read. |
| X21 | Very large rows are refused. | Mended: known/large-row-refused-in-a-transaction. A replay or a restored batch beyond a node's memory is [clearly refused](leads-of-writes.md#faults-and-drivers), and passes under a higher `max_batch_bytes`. |
| X22 | Malformed bodies cause panics. | Mended: `mutated_bodies_give_rows_or_a_refusal`. |
| X23 | Some memory is in no budget. | Sessions are limited to 1,024, which took 46 MiB: known/connections-pass-the-memory. With the ledger's cache of 16 MiB, the smallest node [stayed within P51](leads-of-operations.md#from-the-second-checks). Messages took no node past it [under 200 clients](leads-of-queries.md#memory-and-shares). |
| X24 | `verify` fails what it cannot check. | Mended: operator/verify-judges-what-it-cannot-check. |
| X25 | Unreadable files stop an erasure or a start. | The log is mended: replicas/unopened-log-stops-erasure. The witness may be the only proof that the ledger has forgotten. |
| X26 | A dead holder ends removals. | Mended up to 65,536: known/one-dead-node-ends-deletes. `done` must wait for its disk. |
| X27 | A batch that looks sealed waits for manifests; overload stops service. | Only the manifest can tell. Overload is mended in small: overload/overload-outlasts-its-load. |
| X28 | `UNDROP` lacks views. | Mended: known/undrop-lacks-cascaded-views. |
| X29 | Voters forget together. | Mended for an absent witness and for empty disks. Unavoidable if every witness is put back. |
| X30 | A node is put back to when it was alone. | Unavoidable while nobody reaches it. |
| X31, X32 | Restarted voters wait for absent ones. | Unavoidable: a restarted disk looks like an old one. Refusals now name the awaited. |
| X33, X35 | No service without a majority, or without a key's owner. | Unavoidable. |
| X34 | A batch without a copy is gone. | Unavoidable. A copy that returns stays given up, since removals have passed it by. |
| X36 | Unread rot; unlike damage. | The first is unavoidable. The second is mended: replicas/unlike-damage-is-not-mended, replicas/unequal-segments-are-not-mended. |
| X37 | A digest confirms a guess. | Unavoidable under P4 and P5. |
| X38 | Erasure misses what is outside the cluster. | Unavoidable. |
| X39 | Expiry is late after an outage. | Unavoidable without a trusted clock: ledger/founded-under-slow-clocks. |
| X40 | Old backups and folders lack facts. | Unavoidable: they were never written down. |
| X41 | `accept-loss` and `readmit` change answers. | The silence is mended: operator/accepted-loss-of-two-disks-is-silent, replicas/readmit-is-silent. |
| X42 | `missing` is not exact. | The times are mended: record/missing-times-are-too-wide. Only the missing partition knows its deleted rows and sealed batches. |
| X43, X44 | Statements have no identity, and estimates may miss. | Unavoidable. |
| X45 | `wait` does not wait. | Mended: known/cut-off-gateway-does-not-wait, query/token-check-ends-an-explicit-wait. |
| X46 to X53 | Pages contradict each other. | Corrected. Prepared times are mended: known/prepared-time-follows-a-later-zone. |
