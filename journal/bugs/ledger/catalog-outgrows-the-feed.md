# ledger/catalog-outgrows-the-feed

**Showed.** It was suspected by reading, and then shown on four nodes. After 262 views of 1 MB each, a worker no longer followed the ledger. Saves to a new table and queries of an old one got 503s, and the cluster was not `healthy`.

**Cause.** The catalog goes to a worker or a new voter in one message, which may have 256 MiB, and nothing bounded the catalog.

**Fix.** A change that would take the declarations of all tables and views past 64 MiB gets a 413. One that does not make them longer is always taken, so a catalog that is too large already can be cut down.

**Test.** `the_catalog_grows_only_as_far_as_it_can_be_sent`, among the tests of the ledger's rules. There is no case, since so many views take minutes to make.

**Cost.** A new limit. Each change of the catalog adds up the lengths of its declarations. Losses and the history of `ALTER TABLE` are not counted.
