# queries/shared-text-keys-are-spelled-out

**Showed.** An independent check of queries grouped 480,000 meters by one of three texts of 2 KB, under `LIMIT 3`. A node of 512 MiB passed 640 MiB.

**Cause.** To choose the first groups, a worker wrote out the keys of all at once.

**Fix.** It chooses among them in pieces of 8 MiB, and [sizes what it sends](finished-groups-swell-at-the-gateway.md) by the written-out texts.

**Test.** The case, and `shuffles::groups_that_share_long_texts_are_sized_by_them` in the node's `queries`.

**Cost.** None.
