# queries/rare-long-text-evades-the-sample

**Found by.** A lead of an independent check of queries, which was then run.

**Showed.** 128,000 meters were grouped with a joined text, which took 1 MB for one in 200. A node of 512 MiB passed 640 MiB.

**Cause.** The size of written-out groups came from 64 of them at fixed steps, and their pieces had equal counts.

**Fix.** The lengths of all texts are added up, those of keys without copying them. Pieces and slices are cut by those. A random sample would miss a rare text just as well.

**Test.** The case, and `groups_that_share_long_texts_are_sized_by_them` in the node's `queries`.

**Cost.** A statistic that is a text is finished twice at a worker.
