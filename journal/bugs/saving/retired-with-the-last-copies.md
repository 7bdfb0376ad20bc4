# saving/retired-with-the-last-copies

**Showed.** By reading, and then by a test: an accepted loss had undone the move of a partition, and its last copies were under `set-aside` on a worker that held no partition. That worker was retired at once.
Its machine could then go, and no replica would have asked it again anyway.

**Cause.** A retiring node was kept only while it held a partition or a vote.

**Fix.** While some table is older than an accepted loss, a retiring worker stays a member until every partition is whole.

**Test.** `set_aside::a_worker_that_has_set_aside_the_last_copies_retires_only_once_they_are_back`, in the stories of `ingest`.

**Cost.** In such a cluster `retire` also waits for repairs and give-ups that the node has no part in.

An independent check tried a worker that has died with those copies. Its retirement waits for the give-up, and that for the worker, until it is started on an empty disk, as the refusal says. Then both end:
`set_aside::a_worker_that_has_died_with_the_last_copies_retires_from_an_empty_disk`.
