# saving/new-keys-on-a-full-disk-shut-readers-out

**Found by** an independent check of [sorted elections](../../sorted-elections.md), which had caused it.

**Showed.** With 3.5 million unresolved text keys and a full disk, a node of 256 MiB gave no answer, though no row superseded another.

**Cause.** The sort had room neither on the disk nor in memory, and was tried again without end.

**Fix.** It then halves the keys by their hashes until each part fits.

**Test.** The case, and `keys_that_a_full_disk_has_no_room_to_sort_are_taken_in_parts`.

**Cost.** On a full disk the rows are read once for each part.
