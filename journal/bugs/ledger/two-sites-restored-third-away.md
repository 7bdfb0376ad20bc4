# ledger/two-sites-restored-third-away

This is [only-witnesses-share-an-absent-site](only-witnesses-share-an-absent-site.md) on real processes.
