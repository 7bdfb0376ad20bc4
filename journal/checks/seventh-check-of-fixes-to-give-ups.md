# An independent check of four fixes to give-ups and accepted losses

It read 025369cb, d5a23ade, 194e7d1d and ba889ebe, and ran real processes on two cores for about 20 minutes.

## Finds

| case | class | before the fixes |
| --- | --- | --- |
| `restore-loses-a-mended-revived-value` | wrong answer | the `ALTER` was refused |
| `second-give-up-blanks-a-mended-value` | wrong answer | the same |
| `earlier-give-up-leaves-a-column-unreadable` | broken promise | it failed too |

All three concern 194e7d1d. The first two have one cause: a NULL arises at the outermost marked fill, and not at the one that fails.

## What held

- **Hard links.** Five random runs on one to four nodes compared 16 tables with a model, half of them keyed. The ledger forgot batches, deletions, retractions, truncations, updates, and added, dropped or retyped columns. Answers were right after the loss, after further changes, without `set-aside` and with a node away. Only tables with a forgotten removal or update had batches to give up, and erasures ended.
- **Kills during a link.** One node was killed eight times as a staged link appeared, over two accepted losses in a row. The second forgot an expiry by batch, by row and by key. No row changed, and no staged file stayed.
- **Batches that are sent again.** Seven random runs on three to six nodes each lost all rows twice, and then sent the batches again. Six of them sent up to three copies at once, and ended with a backup and a restore. In some, the kept manifests were lost later or old files came back. No removed row returned, none counted twice, and no erased row reached a log. The code before the fixes wrote such rows.
- **Lost parts.** Two runs lost one partition of keyed tables, with the same result. With the seed that was compared, fewer batches were refused than before.
- **Revived rows.** Ten tables had constraints, chains of types, views, deletions and upserts. Four views with a retention were right through a give-up, expiries and a restore.
- **An upgrade from 0.6** worked with give-ups before, during and after it, and with a node that went back, but for the third find.

## Leads

- A give-up before `finalize` keeps no manifest, so 4 of 12 corrections got a 409 in their first order.
- Not run: links on a full disk, after a power loss, or with `set-aside` on another disk; a forgotten expiry that has rewritten a segment; retiring a node with kept manifests, and their expiry; resends by `load` or `kafka`; a rewriting `ALTER TABLE` after a mended value.
