# Leads of backups, membership and the operator's commands

Each was tried on separate processes of a release build of `80438098`, unless its row says otherwise. Cases that existed already ran on the mended tree. A name such as `backups/…` is a case, and a file in `bugs/`.

| lead | tried | outcome |
| --- | --- | --- |
| `accept-loss` undoes a `token revoke` | A secure node's ledger was put back to before one. | mended: operator/accepted-loss-revives-a-token |
| A backup after `accept-loss` deletes the forgotten batches | Its case. | mended before: backups/backup-after-an-accepted-loss |
| So does one after a give-up | All copies were destroyed and given up. | mended: backups/backup-after-a-give-up |
| An unreadable hold is taken for none | One read failed, and one `statx`. | mended: backups/unread-hold-is-overwritten, unexamined-hold-is-passed-over |
| An unchanged ETag is trusted (X10) | A bucket on loopback kept the ETag of a zeroed file. | mended: backups/decayed-file-is-kept |
| `restore` says `unknown variant` to a gateway of `02dc40cf` | It did, and left its marker. | mended: it refuses before any change, and says why |
| The retry of a restored, sealed, partly lost keyed batch | It was a duplicate, and saved nothing. | mended: known/lost-part-passes-for-a-duplicate |
| A lost part without a record gets a 200 | The same, after a `DELETE`. | mended, in the same case |
| An outlined epoch that lost some batches cannot be given up | It lost five of eight, and its manifest. | mended: known/outlined-loss-cannot-be-given-up |
| A view near the limit of planning bars a restore | 3 of 5 restores failed. | mended: backups/costly-view-bars-a-restore |
| `as_of` in the middle of a restore | It counted 0 to 4 of 5 rows. | mended: backups/look-back-reads-half-a-restore |
| A restored table names a loss past its expiry | It did, in three kinds of table. | mended: backups/inherited-loss-never-expires |
| A manifest may pass 256 MiB | Its growth was measured on 2 million rows; the limit takes a billion. | mended, without a case: keys/manifest-outgrows-a-message |
| A finished restore says `nothing was restored` | Its case. | mended before: backups/finished-restore-is-called-undone |
| The last living gateway retires | Its case. | mended before: fleet/last-living-gateway-retires |
| Names with points in a restore | `s."a.b"` and `public."x.y"` came back as they were. | did not repeat |
| A region of two workers is never healthy | `cluster init` refuses it. | did not repeat |
| A cut-off gateway's workers refuse too (X8) | It was cut from four of five other voters. Its site's worker saved 19 of 19 batches, two after 0.5 s. | did not repeat; guarantees.md is corrected |
| A new node advertises another's address | It was admitted. 20 batches were saved and counted, and it could be retired. | repeats, with no harm seen; not refused |
| A retracted, lost batch is a 409 after a restore | 200 before, 409 after. | as documented: either, and it never counts |
| A given-up batch is sent again | It counts anew, or is refused if a removal or a correction may have touched it: ledger/give-up-revives-deleted and its siblings. | as documented |
| Its copy returns (X34) | The folder was put back after the give-up. It stayed given up, and answers named it. | as documented: its identity may have been used again, and removals have passed it by |
| A consumer's table of dead letters takes a restore's name | Such a table was made by SQL during a restore. That stopped and named it, and finished after a `DROP`. | clearly refused |
| An empty folder at a new address | The node stops, and names the known address. | clearly refused; the runbook now says to use a new id |
| Two founders do not go on with a new third | `accept-loss` fails. With the dead one on an empty folder, all was served. | as documented; the runbook now says "a former voter" |
| Files of a dead gateway's open transaction stay | They were there after 150 s. | as designed: a reserved table is purged after a day |
| An unreadable witness stops a start | It named the file, the others served, and it started once that was removed. | as documented: it may be the only proof of a loss |
| A new batch is taken for a sealed one (X27) | With the holders down, a replay got a 503 and three new seqs a 200. No clash of hashes was provoked. | as documented: only the manifest can tell |
| Three voters stop if one is down and one restarts (X32) | They wait, and now say for whom. | as documented: the restarted disk may be old, and the third may have what it lacks |
| A backup fails without a partition (X20) | It failed after 60 s, and the next run finished. Purges no longer end one: tools/backup-outrun-by-purges. | as documented |
| Two indexes are called `t_pkey` | Also after a rename and a new `CREATE TABLE`. `ON CONFLICT` and a further restore worked. | mended: operator/restore-doubles-a-keys-index |
| `convalidated` is `TEXT` | Only while `pg_constraint` has no row. | repeats, with no harm seen |
| A view with `bit_or` is refused as `array_agg(DISTINCT …)` | Also by itself: it is computed from that. | a missing feature; sql.md now names it |
| Waiting `DELETE`s of two numberings | One waited from `516628f` through `febcaf38`, and one was made there: upgrades/two-upgrades-change-a-waiting-delete. | `febcaf38` itself revives the first one's rows. This release takes them again unless that had made a checkpoint, and spoils neither. |
| Format 3, earlier migrations, `readmit`, power losses of nodes | Only the existing tests of migrations were run. | nothing new |

## From the second checks

These were tried on a release build of `fc4115ef`.

| lead | tried | outcome |
| --- | --- | --- |
| All voters crash during `accept-loss`, or the command leaves the loss uncommitted | Its gateway was paused once the voters went on, and all were killed. | mended: operator/crash-hides-an-accepted-loss |
| A cluster waits though the third voter has everything | It did. | mended: operator/moved-ledger-is-no-witness |
| Every index is damaged | One bit, on a single node. | mended: operator/damaged-index-takes-a-restore |
| A readmitted, retracted batch is in no backup | Answers counted 20,000 rows, and 15,000 after a restore. | mended: backups/readmitted-batch-is-in-no-backup |
| The runbook of `readmit` has its steps in the wrong order; backup.md omits `kept/` after an accepted loss | Not run again. | both are corrected |
| `TRUNCATE` of a restored table without batches bars no replay | With and without a key, and `DELETE` too: backups/truncate-spares-an-inherited-loss. | did not repeat. A keyed table's `DELETE` by another column finds no key to take, and the replay counts. |
| A backup does not sync its deletions | Its calls were watched. | mended: backups/deletions-are-not-synced |
| The loser of two restores leaves its marker | It was overtaken at each of its requests. | mended: backups/losing-restore-leaves-its-marker |
| A restored keyed batch beside a loss is refused its replay | It was, once sealed. | mended: backups/trimmed-batch-beside-a-loss-is-refused |
| Quarantined copies bar a give-up beyond `detailed_batches` | It repeated only on simulated machines. | mended for a released holder, and a limit for `set-aside`: known/released-copies-bar-a-give-up |
| A backup through a gateway of `02dc40cf` keeps nothing after a give-up | It kept nothing. | mended: backups/earlier-gateway-hides-a-give-up |
| The ledger's cache is in no budget (X23) | A node of 256 MiB saved 100,000 unsealed batches, for an index of 43 MiB, and a quarter were replayed. | It peaked at 300 MiB with its program, within P51. Cache and memtable have 16 MiB each. |

## Seed 4420408, "nobody leads"

It passed 61 times on this tree, so the failure itself was not seen again. Its story is slow links and then a hung leader, and the second step was the only one that could say those words: it asked who leads at one instant.
After slow links mend, voters take a shorter lease, and a leader hands over to do so. In seed 4420301 that left no leader for 55 ms, over two seconds after the first voter had noticed the quicker links. The story now allows 500 ms for a hand-over.
