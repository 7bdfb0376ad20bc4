# safety/test-of-spills-meets-warm-up

A fault of a test, and not of the system.

**Showed.** On a loaded machine, `greed::a_sort_spills_and_its_files_go_with_its_process` once waited in vain for the folder `sorts` to be empty.

**Cause.** Every sandbox makes a folder there, and a gateway keeps its first sandbox for good. The sort usually runs in that one, and so ends it. While the query with which a node warms up still has it, the sort gets a second one, and the first stays with its empty folder.

**Fix.** The test sorts twice, so that the second sort meets the first sandbox, and demands an empty folder as before.

**Second reading.** An independent check confirmed the cause on a running node: with the first sandbox paused during the warm-up, the sort was answered by another, and only the first one's folder stayed, without files. Otherwise none stayed. A first fix allowed one such folder, of a sandbox at the usual priority. That was less strict: it would have passed if the sort's own process had kept its priority and stayed. The check replaced it with the fix above.

**Cost.** One more sort in the test.

**Third reading.** The replacement keeps the old demand and its time limit, and only adds a sort. It is as strict.
