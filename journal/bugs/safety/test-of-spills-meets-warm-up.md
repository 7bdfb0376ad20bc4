# safety/test-of-spills-meets-warm-up

A fault of a test, and not of the system.

**Showed.** On a loaded machine, `greed::a_sort_spills_and_its_files_go_with_its_process` once waited in vain for the folder `sorts` to be empty.

**Cause.** Every sandbox makes a folder there, and a gateway keeps its first sandbox for good. The sort usually runs in that one, and so ends it. While the query with which a node warms up still has it, the sort gets a second one, and the first stays with its empty folder.

**Fix.** The test allows one folder without files, of a living sandbox that has done no long work. It still demands that the folder of the sort's process is gone.

**Cost.** None.
