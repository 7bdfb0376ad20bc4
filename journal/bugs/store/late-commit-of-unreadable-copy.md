# store/late-commit-of-unreadable-copy

**Showed.** In a story. A copy could not be read for twenty minutes, and was then committed, as one of a long transaction may be. Its file had been deleted, though the copy was sound.

**Cause.** Ten minutes without a commit were taken to mean that none would come.

**Fix.** If an uncommitted copy fails and the disk refuses its bytes, its file stays until the ledger has fenced its attempt. A gateway fences every attempt that is over, committed or not, also when it is idle.
A sector that has not been read since the start gives no names, so there is no attempt to wait for. But a worker that starts has the ledger refuse all commits on the word of its earlier lives. Such a file stays until the shard knows every entry up to then.

**Test.** `doubts::an_unreadable_copy_stays_for_as_long_as_it_may_be_committed` and `doubts::a_copy_that_is_unread_since_the_start_stays_for_as_long_as_it_may_be_committed`, in the store's suite.

**Cost.** An erasure waits for a transaction that has staged such a copy.

**Attack.** An independent check did not break it, in 13 stories with whole simulated nodes, which were not kept. One, two or all three replicas could not read their log past 64 KiB, from their start or later, and a staged batch lay there for 13 minutes. The cluster was idle or busy, or the workers were cut off or restarted, or the gateway died.
In 12 the file went, an erasure finished, the cluster became healthy and no confirmed batch was lost. That took 10 s more in nine, 185 s after a second restart, and 605 s in two whose sector went bad while the worker ran.
That has since been traced in `doubts::a_repair_that_lands_in_the_bad_part_of_a_file_begins_its_wait_anew`, which takes 610 s without a restart and 10 s with one. A running worker still appends to that file. So the repaired copy lands in its bad part, fails, and [begins the wait anew](copy-pays-for-earlier-refusals.md), as it must.
Nothing is lost, and it was left so: to begin a new file at each failed read would make one every few seconds while a disk refuses all reads, and keep them all open.
The other story failed, since it demanded too much: all three were cut off from their start, the batch was committed before they could announce themselves, and no disk ever gave its copy (X6). All kept their files, and the cluster was not healthy. One of the 12 is that story with disks that mend twelve minutes later, and the batch came back.
