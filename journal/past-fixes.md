# What each release mended

The [changelog](../CHANGELOG.md) has what is new, what breaks and how to upgrade. These are the rest of each release's notes, as they were written. [bugs/](bugs) has each cause and test.
A change that is marked † took effect once that release was finalized.

## 0.6

- A query's portal may be executed again after its last row.
- In a catalog query, a slice of `indkey` counts from 1, and a renamed `indkey` from 0.
- A given-up batch's 409 names rows that an `UPDATE` had moved, and its retraction takes them, also after a restore. A restored table gives it no other values.
- `load` knows a file whose lone first line has expired or been given up, goes on past given-up marks, and brings no expired row back after a table has grown beyond 16 columns.
- A restarting worker no longer keeps the rows of a table with a lasting view from expiring.
- The `backup` of 0.4 is also refused if no table has a batch.
- The identity of a restored batch that had lost rows is free once that has expired.

## 0.5

- **Wrong answers.** A look back at a deleted meter could lack its rows just as their erasure began. A cached window dropped the readings of a meter that had moved. A materialized view with a join followed its reader's time zone. Two `WITH RECURSIVE` subqueries could give one value, `RETURNING *` repeated shared columns, and `has_table_privilege` ignored the table. A large join saw its transaction's deleted rows, and `SERIALIZABLE` forgot some reads. Chosen values could bias `approx_count_distinct` in a view with a retention; only new views† have a secret hash. A session's partial answer could lack rows that an `UPDATE` had moved. The text of a rounded mean has its trailing zeros. A majority of voters on empty folders went on in silence, and now waits for `accept-loss`.
- **Security.** A fetch gave the values of dropped columns. A gateway with a slow clock took expired tokens. Other sessions' temporary tables were open over HTTP, and a schema's owner reached tables and views outside it. Limited tokens together leave a part of each share to admins. A new token saw the sessions and statements† of a revoked one of its name.
- **Backups.** Those with very long texts, with far dates or long key names in a view's states, or with folds that share an identity can be restored, also if an earlier release wrote them. `--check` decodes every file. A restore holds its snapshot by a file in the destination's `restores/`. A slow backup no longer fails beyond `detailed_batches`.
- **Erasure and expiry.** Steady removals no longer starve an erasure†, and with a holder dead, a table takes 65,536 deletions†, within 128 MiB for all tables. An `UPDATE` whose rows expire meanwhile reads again. `as_of` outlasts a new column type, a renamed column†, the expiry† or loss of other times, and the erasure of other meters†. An idle ledger no longer grows†. A query that an expiry overtakes begins again, and ends however long it takes†. A long fold into a view is not cancelled. An `erase_within_ms` of a few seconds is kept, and `done` also covers the claims and open cursors of expired rows.
- **Hangs and memory.** An export no longer stands still at an erasure or a purge, nor breaks off when other rows expire. Large sorts at the gateway spill. Groups that share long texts or prefixes, sorts of wide rows and open cursors keep to the budget. A query that names `on_unreachable = wait` is held by a gateway that is cut off.
- **Commands.** The Kafka consumer follows added columns and changed defaults, and stops if its log has gone back. `load` halves a batch that is too large, and reports the rows that retention leaves out. `verify` takes views that read the clock. The console shows caveats, given-up rows, and a record's fields in their order. Django and peewee find a table's keys.
- **Transactions.** Any error after a commit was sent is 08007, or `in_doubt`. Retries share their statement's timeout. Advisory locks end with their transaction, and a gateway's memory bounds what clients keep open.
- **Replicas.** A last copy is neither deleted nor given up. A keyed table stays readable after a large `UPDATE`, and slows its writers while replicas are behind. A node starts although a shard's folder cannot be listed. `problems` names any work in the background that has been held up for 30 s, with its cause†. Replicas keep equal segments†, so two that are damaged in different places mend each other. The ledger keeps its checkpoint twice†. Too many open files are not taken for damage.
- **Recovery.** Restarted voters do not wait for a worker that has been replaced, and find a `ledger` that only a promoted worker has. An interrupted `accept-loss` must be repeated, so that the loss is always named. `readmit` brings no retracted batch back.

## 0.4

- A follower that voted could acknowledge entries that it had not synced, so a power loss and the loss of the leader's disk could lose a confirmed batch.
- Voters on old disks beside an absent site, or a sole voter on an old disk, could answer without confirmed batches. A worker could delete a table that the ledger had forgotten.
- A lost site and one more restart, or one fault just as slow links recovered, could stop a cluster beyond the operator's help. A dead worker that had been replaced ended `DELETE`. Workers added in over three sites got no partitions.
- Differences of means were rounded wrongly. A nested `IN`, a column name with a colon and several catalog functions gave wrong values.
- `load` misread title rows, missing headers, words for NULL, decimal commas and partition folders in silence.
- After a restore, other rows under a taken identity could pass for a duplicate. A wrong value in a batch that an erasure had trimmed could reach answers and backups.
- A backup could leave out batches that expired while it ran.
- A backup could not be restored if one transaction had added a column and filled it. Under `DISTINCT`, a subquery without a row could give 0 in place of NULL.
- A partial that dashboards were reading could be evicted and gathered again and again, at ten times the bytes. `tallyfold kafka` fetched a compressed backlog several times.
- Erased `cluster_by` values could be recovered from their hashes, and logs kept statements' constants.

It also brought these:

- **Removals cost what they change.** Dashboards and views subtract the rows, and a `DELETE` is tried on each stored row once.
- **One meter's history** asks only the partitions that have it, and is planned once for all meters.
- Sorts and most window functions run on all cores. Last readings and `ORDER BY … LIMIT` pass over rows that cannot win.
- Gateways share the refreshes of busy dashboards, and partials merge within a site before they cross. Key directories have no cap, and are within the memory budget.
- **Fewer bytes.** Copies of a Kafka topic take a third of the bytes, and its segments half. Real meter values take a third less in a copy, and a fifth less on disk. The small scale moves a fifth less.
- **Less CPU** for bills, time of use, last readings, peaks, many groups and `lag`; for bulk loads, during which a shard's WAL may grow to 256 MiB; for `executemany`; and for doubles that go into decimals. A view by UTC hours serves local days and months.
- A worker that was stopped cleanly is healthy without reading its whole disk. Scrubbing keeps its place, and takes under a week.
- A backup to S3 retries for ten minutes, and does not download unchanged files unless it is given `--read-all`.
- A slow leader hands over, and a cut-off gateway refuses batches within seconds. `cluster init` compares the voters' clocks with yours.
- `bench --variant kafka`, `keyed` and `corrected`, `--values`, `--round-trip-ms`, lookups, and the scales `regional` and `national`. A tarball with the systemd unit.

## 0.3

- A worker that finds wrong rows has every cache, rollup and key directory of them made anew. A backup that is under way then fails.
- Key directories are kept on disk only until their table's first erasure. After that, a gateway that restarts takes a whole census.
- Rows as large as a batch can be selected, ordered and limited, however many there are. Beyond about 1/70 of `memory_bytes` they used to get a 413. The rows of a `LIMIT` that are too large to gather are streamed.
- A large row counts against that budget with its whole size. A node that holds over three quarters of `memory_bytes` returns its free pages at once.
- On a full port, the token with the most connections or sessions gives way to the others.
- A give-up spares the rows that survive, counts only batches that still counted, and keeps the identities of removed ones taken.
- A worker whose rows are newer than its `witness` has the ledger compare its newest batches before it serves (a new message). If they differ it stops, and sets its rows aside at its next start.
- For that, the ledger keeps 4 bytes more of each batch that it seals.
- `give-up` takes any number of scattered batches, 50,000 at a time. The declarations of all tables and views may take 64 MiB.
- A backup goes on with a newer snapshot if a table is purged under it, up to ten times.
- A quoted constant takes the type that it meets also in a selected column, `VALUES`, an `ARRAY` and a `UNION`. The sign in an interval may stand apart, as in `'1 month - 1 day'`. `INSERT` saves `-0e0` as 0.
