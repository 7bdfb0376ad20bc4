# store/search-probes-every-key-for-each-tick

**Showed.** One partition with the regional scale's 15,000 producers stalled for minutes while a corrected history was loaded. 99% of its time went to `KeyLookup::find`.

**Cause.** Each producer of a block has its own ticks. For each tick the search looked all wanted keys of that time up again among the block's series.

**Fix.** It does so once for each set of keys. A block also takes at most 64 producers.

**Test.** None that is not timed: `bench --scale regional --nodes 1 --collectors 15000` shows it. The store's `keyed` tests check what the search finds.
