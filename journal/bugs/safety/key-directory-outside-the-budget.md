# safety/key-directory-outside-the-budget

**Showed.** After one exact distinct count of four columns, each with 5.4 million ids of 14 digits, a gateway of 256 MiB held 476 MiB.

**Cause.** A key directory had a bitmap of hashed ids for each partition, at 17 B a key, and no budget knew of it.

**Fix.** Keys lie in [sorted runs on disk](../../key-pages.md). Only strays and small runs take memory, from a budget. The gateway now holds 21 MiB.

**Test.** The case of this name, and `keys_take_the_disk_and_only_strays_can_outgrow_the_budget` in the query crate.

**Cost.** A lookup in a table without a key reads one page of each run.
