# safety/freed-pages-pile-up

**Showed.** One client saved 59 batches of 8 KB, one after another, into a table of 1,600 columns. A node of 512 MiB held 1,065 MiB, and 24 MiB eleven seconds later.

**Cause.** Each batch was within its budget, and was freed. But the allocator keeps freed pages for ten seconds, and took new ones for most of the next batch. Only a sandbox that wanted memory had them returned early.

**Fix.** A node that holds over three quarters of `memory_bytes` returns all free pages. It looks at its size the more often the nearer it is to that, at most every 25 ms.

**Test.** `costly::pages_that_batches_have_freed_do_not_pile_up` in `end_to_end`. The 59 batches now leave a debug build at 313 MiB.

**Cost.** An idle node of 4 GiB wakes every 1.5 s, and one of 256 MiB every 70 ms. A node that is nearly full has more page faults. Only Linux tells a node its size.

**Attack.** An independent check ran the test's batches seven times, three of them on two cores that six busy loops shared. The node grew by 106 to 116 MiB each time, where the test allows 320, and by 652 MiB without the fix.
