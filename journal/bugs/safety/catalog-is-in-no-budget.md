# safety/catalog-is-in-no-budget

**Showed.** An admin's 1,200 tables of 1,600 columns took a node of 512 MiB to 855 MiB.

**Cause.** The catalog's [only limit](../ledger/catalog-outgrows-the-feed.md) was what fits a message. It did not follow the memory, and left out the history of `ALTER TABLE`.

**Fix.** The catalog has a share of 1/32. A gateway ends each transaction that creates or alters something with the new step `CatalogWithin`, which names that share, and reserves tables with the new `ReserveTableWithin`.
The ledger refuses the change with a 413 if the catalog would be larger than that and than it was. So racing changes cannot pass the limit, replicas with other settings agree, and old logs replay as they did.
`DROP` and `UNDROP` are never checked, and a catalog that is too large already is kept.

**Test.** `catalog::` among the ledger's cluster tests. In the case of this name, a node of 512 MiB refuses the 77th such table, and has held about 80 MiB.

**Cost.** A new limit, of about 600 such tables or 40,000 narrow ones by default. A full catalog also refuses a rename or another retention, until something is purged or `memory_bytes` is raised.
The log has two new variants. Each checked change adds up the catalog twice.

**Left.** Each `UNDROP` adds 16 bytes to a table's history even when the catalog is full, since a refusal could cost its rows. Losses are not counted: only an operator or a repair adds them.

**Attack.** An independent check filled a catalog. Rows could still be saved, deleted and backed up, and `CREATE TABLE IF NOT EXISTS` passed for a table that was there. But it found two faults.
Its backup could not be restored on a node of the same size, since a restore makes a view and renames each table. A gateway now names an eighth more while a restore's tables or view exist: `a_full_catalog_can_be_restored`.
And the tables that abandoned transactions had reserved, which nobody can drop, could bar every `CREATE` and `ALTER` for a day. They now count only against further reservations: `tables_that_were_reserved_and_abandoned_bar_no_others`.
So at worst the catalog takes twice its share for that day, and a table must then be created before the transaction that fills it.
Another independent check read both fixes, and did not break them. The limit travels in the command, so replicas decide alike, and a name that only looks like a restore's gains an eighth once.
