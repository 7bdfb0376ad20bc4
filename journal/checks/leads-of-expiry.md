# The leads about expiry and erasure

Independent checks of retention, of the fleet, of keys, [of the fixes of expiry](independent-check-of-expiry-fixes.md) and [of the core](independent-check-of-the-core.md) left these. Each was tried once on processes of a release build of `80438098`, on a busy machine, unless its row says otherwise.

| lead | what was tried | outcome |
| --- | --- | --- |
| A view that was shortened and lengthened before `finalize` loses rows. | That, on `02dc40cf`, and an expiry after the upgrade. Two of three days vanished. | [mended](../bugs/retention/unguarded-backfill-leaves-a-view.md) |
| A view without a bucket keeps part of a group. | `date_trunc('month', ts - interval '6 hours')`, with two folds and a retention between them. The month's sum fell from 2 to 1. | as documented; sql.md now says what a bucket is. To take this key for one would change the layout of stored states. |
| A rewritten row outlasts a first retention. | A default and an `UPDATE`, apart and in one transaction. Two days of rows expired rightly, and 79 did not. | [mended](../bugs/retention/updated-history-outlasts-a-retention.md) |
| A retraction takes effect and gets a 404. | 1,800 retractions around their batches' expiry, 800 of them at a gateway that was paused again and again. A lasting view had just the batches that got a 404. | did not repeat; a test now holds the ledger to it |
| A keyed table's watermark rises though no row expires. | A late row under a longer retention. It was taken if nothing had expired, and refused if a far older row had. | [mended](../bugs/retention/longer-retention-refuses-late-keys.md) |
| `DROP … PURGE` of a view purges nothing while its table is dropped. | Its case holds. | [mended before](../bugs/retention/purged-view-returns-with-its-table.md) |
| A view refuses `bit_or`. | It is a 400 that names `array_agg`. | a missing feature; sql.md now lists it |
| A late row during a restore repeats a fold's identity. | Three producers got 13 late batches in. The cluster was backed up and restored again, and the view had each once. | did not repeat |
| A claim without rows keeps an erased meter's fingerprint. | Only in a story, since no interface shows fingerprints. It did after a hand-over. A key whose only batch was refused was not tried; it has no row to erase. | [mended](../bugs/keys/claim-without-rows-outlasts-an-erasure.md) |
| Large folds are given up and begun again. | Those of 8 and 15.7 million groups below were given up twice and once, and then ended. | [mended](../bugs/retention/long-fold-is-begun-again.md) |
| Batches from before an upgrade keep barring looks back at history. | A bill of 300 days ago, after a row of 60 days had expired on an upgraded cluster. It was answered. | did not repeat |
| A read and a `DROP COLUMN` in one transaction get 40001 beside a feed. | Ten of ten did. No batch of the feed was refused or lost. | as documented |
| A view's expressions of text slow down saving. | Not timed. | only speed |
| Folds with full disks, and purges under a backup. | Their cases hold. | mended before: [disks](../bugs/replicas/full-disks-stop-expiry-for-good.md), [purges](../bugs/tools/backup-outrun-by-purges.md) |
| Folds with losses and outlined epochs. | 45 batches were given up, and most then expired. The view kept its sum, and named 45. | held |
| `load` under a view that refuses a row. | It exits with 1, names the lines and the view, and saves nothing. | as documented |
| A sum of medians gets a 413 after a fold. | 250,000 groups in 256 MiB gave the same sum before and after. | did not repeat |
| A long fold holds its gateway's fence. | Only in a story, with a lease for the slow attempt. | [mended](../bugs/saving/slow-attempt-holds-up-an-erasure.md) |
| Lasting views across `accept-loss`. | All ledgers were put back to before a fold. The view had each day once, also after the next fold, and named the loss. | held |
| `readmit`, twins after an erasure, parity and regions. | Not tried here, since they are not about expiry. | |
| A partial look back beyond `detailed_batches` is refused. | With one partition dead it is a retryable 503 that names the manifest. A recent snapshot is answered. | as documented: only that partition knows how many batches the answer would lack |
| The same after that partition's batches are given up. | Most snapshots got that 503 for good. | [mended](../bugs/known/loss-bars-unrelated-look-backs.md) |
| A fold of 15.7 million groups does not end. | See below. | only speed |

The second checks of the fixes to [erasure](second-check-of-erasure-fixes.md) and to [queries](second-check-of-query-fixes.md) left these, which were tried on `fc4115ef`.

| lead | what was tried | outcome |
| --- | --- | --- |
| A divided fold is begun again and again, also under new leaders. | 5 million rows in 256 MiB under three views. After 75 s nothing had expired, and `problems` was empty. | [mended](../bugs/retention/long-fold-is-begun-again.md) |
| `done` comes before the claims of wholly expired batches go. | Only on the ledger's rules, since no interface shows claims. | [mended](../bugs/retention/expired-claims-outlast-an-erasure.md) |
| An unread result outlasts an erasure of expired rows. | A cursor gave 500,000 such rows after `done`. | [mended](../bugs/retention/unread-expired-rows-outlast-an-erasure.md) |
| Seventeen tables' deletions exceed one message. | With twenty, a worker did not catch up. | [mended](../bugs/overload/waiting-deletions-bar-a-start.md) |
| Some lists of other meters get a 410 past an erased one. | They did. | [mended](../bugs/pairs/erased-meter-bars-other-lists.md) |
| A look back at a table that was still empty gets a 410. | It did after a `TRUNCATE`. | [mended](../bugs/pairs/erasure-bars-an-empty-table.md) |

## How a fold grows

One node with 1 GiB and two cores had a view by meter and day, and then got a retention. The view's sum for 1,000 meters was right after each run.

| days of 654,000 groups | 3 | 6 | 12 | 24, or 15.7 million |
| --- | --- | --- | --- | --- |
| seconds | 2 | 4 | 13 | 12 |

| million groups in a single day | 1 | 2 | 4 | 8 | 15.7 |
| --- | --- | --- | --- | --- | --- |
| seconds | 1 | 3 | 15 | 112 | 184 |

So the run that had not ended in eight minutes is no hang, and grows with its days. One step of one shard grows faster than its groups, since each pass scans all its rows.
