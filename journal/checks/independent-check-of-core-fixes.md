# An independent check of the core fixes

It ran `212d66af`, and was short.

## Broke

[restore-forgets-a-tightened-rule](../bugs/backups/restore-forgets-a-tightened-rule.md), in 3 of 3 runs. The control holds, and `02dc40cf` fails too.

## Held, in one run each

- Looks back past two new types, on a keyed and an unkeyed table: lookups, joins, prepared and binary queries, a rename, and `verify --as-of`.
- 21 incremental backups over changes of columns and rows, their restore, and a restore of that cluster's backup. Rows, views, replays and retractions agreed.
- Eight erasures beside steady removals in another table, with one node killed and restarted. At `done` no file had the plain bytes of the erased values.
- Twelve existing cases of caches, sliding windows, exports and backups.

A first run of the erasures judged nothing, since the script misread the column `done`.

## Replaced tests

From reading, the only observer's test and that of `amnesia` are stricter. The other three of `forgetting` and that of `lineage` keep their checks and demand a wait first. One of them no longer demands that four nodes return without their only witness, which is the fix's cost. The case forgotten-table-passes-for-dropped was not read.

## Leads

- With `erase_within_ms = 6000` on a busy machine, the six erasures away from the restart took 6.3 to 7.2 s.
- `holds` (crates/backup/src/hold.rs) takes a hold that it cannot read for none, so one failed read may let a backup delete a restore's files. From reading.
- Not run: the expiry of tokens, fetches of dropped columns, the wait for an only witness, given-up and resealed parts, mixed releases, earlier backups, and a recorded load under pauses and cuts.
