# queries/long-common-prefix-gets-a-413

**Showed.** In 256 MiB, `count(DISTINCT …)` of 400,000 texts that share their first 1,100 bytes got a 413.

**Cause.** The bounds of slices were cut to 1,024 bytes, so that samples stay small. All such keys fell into one slice.

**Fix.** A sampled key, and the end of a page, keeps 1,024 bytes after those that it shares with its neighbours. The shared bytes of one query may take three slices of memory on each node. A page is passed over only if its shortened end proves that. Older workers do not check so, and the longer samples therefore wait for version 11.

**Considered.** To cut by a hash of the key has no limit, but runs are in the order of their keys, so every slice would read every page.

**What is left.** [Prefixes that use up that memory](very-long-prefix-gets-a-413.md).

**Test.** The case, and `shuffles::keys_that_share_a_long_prefix_are_cut_into_slices` in the node's `queries`.
