# Dropping version 11

**The problem.** This release refuses a node at version 11 in the hello, and raises a ledger of that version with its first entry. So `Versions::has(V12)` was always true, and all that hung on its being false could not be reached. The largest part was the writing of successors, which every statement of a transaction had to know of.

## What went

| what | why nothing needs it |
| --- | --- |
| Successors' writing, and the `UPDATE` that stood for a fill | Release 0.6 writes them only while version 11 is active, and then the two releases refuse each other. |
| The frames of version 11 | They were chosen only for a peer whose newest version is 11. |
| The methods 54, 171, 172, 214 and 247 | A node of 0.6 sends them only with a catalog, and the page that brings that also tells it the active version. One that missed `finalize` gets `unavailable`, and tries again. |
| Plans without version 12's functions, joins and barriers | A gateway plans by `Versions::usable`, which is never below 12. It went by the ledger's version, which is 11 for a moment after a full stop. |
| The old ways of about ten senders | Each asked `has(V12)`. |

## What stays

| what | why |
| --- | --- |
| All that reads successors: listings, fetches, retractions, give-ups and `verify` | They are stored, in folders and in backups. |
| A successor's place beside its batch | A restore saves successors. |
| The ledger's rules that ask its own version, and the layouts in the two remaining files `version_11.rs` | Old logs are replayed, and old checkpoints are read. A transaction of 0.6 may also commit its successors just after its `finalize`. |
| Serving method 8, the poll of version 11 | A worker of 0.6 with an empty disk sends it, since only a page tells it the active version. |
| Reading an error without a reason | That worker sends those until then. |
| Method 248 and `taken/older_retractions.rs` | A retraction from version 11 may still await its erasure, and a leader of 0.6 asks too. |
| `calendar_bucket` with its old values | A stored `DELETE` may call it. |
| Blocks and journals in the layouts of version 11 | An upgraded node that its cluster refuses may go back, so its files follow the folder's version. |
| `Command::into_logged` without tags | The ledger's tests write logs of versions 10 and 11 through it. |
| The backup's tests of the active version | They ask the ledger, or a gateway of another release. |

## The tests of successors

They ran whole clusters at version 11, and so needed the deleted code.

| option | verdict |
| --- | --- |
| A small writer in the tests, at version 12 | The ledger would apply other rules than those that stored real successors, and nothing would be upgraded. Not built. |
| The same at version 11 | It needs most senders' old ways. Not built. |
| **Recorded disks** | Chosen. The 22 clusters take 13 kB. Each test now also replays a log of version 11 and is upgraded by a full stop, as a user's cluster is. |

The code of 9e6d0f7a wrote them, on machines in memory that it held at version 11. So they are not release 0.5's own bytes, which `golden-v11` and the cases in `upgrades/` cover. The cost is that a new shape of successors can be tested only by a case.

Two tests went with the writer, since they judged only its open transactions: one that met `finalize`, and one that met a later batch.
