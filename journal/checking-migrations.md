# A history check for migrations, and its excuses

**Problem.** The history check passed beside nearly all the bugs of `02dc40cf`. It had one schema, changed no value by an `ALTER`, and never changed a retention. Three of its rules had also been fitted to the product.

## Tenants

Every 15 s two schemas get tables of the same names. Three rivals insert, copy, save, update and count up through their search paths. Meanwhile a fourth client replaces, retypes and adds columns, and changes the retentions of the tables and their views. A fifth reads at `REPEATABLE READ`.

To put those tables into the judge's world would need each commit's snapshot, which the PostgreSQL port does not give, and a mark in each transaction changes the commit that is tested. So answers are judged by real time: a value lies between the sum of the writes that were confirmed before, and the sum of all that may have been made.

Seed 550001 ran for 100 s on three nodes, without faults:

| build | tenants |
| --- | --- |
| `02dc40cf` | Rows landed in the other schema, a migration left a rival's value NULL, and an upsert lost an increment: P1, P21, P33, P36, P40, P63 and P64. |
| `80438098` | Nothing broke. Another client's [`UPDATE` got a 410](bugs/retention/update-refused-as-its-row-expires.md). |

The bugs of retentions and of an old snapshot's default did not show in that run. Each rule has a planted error.

## Excuses

| excuse | now |
| --- | --- |
| Any 410 for a look back at a table with a retention passed. | Rows that expired after that snapshot, or a removal, must span its times. Readers now also look back at times that had expired long before. |
| A retraction excused refusals in every district. | Only in those of its batch. |
| `by_row` and `by_key` never had to be `done`. | They must be, once their retention is set to `forever`. |

The first rule is weak in a long run under faults. In seed 820001 some removal would have excused all but 6 of 357 looks back at the tables with lasting views, and all but 42 of 229 without faults.

To demand `done` with no such step failed after 100 s without load, and no fix of the erasure can change that. The ledger knows only a batch's first and last time. So after a row from the future it trims that batch at each step for a day, here every 5 s, and an erasure takes about as long. `done` could leave trims out, but it would then no longer tell that they are erased. The earlier demand, that removals are erased in time beside the trims, stays too.
