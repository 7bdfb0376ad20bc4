# queries/waiting-sandboxes-keep-their-memory

**Found by** a reading of the sandboxes' budget, in search of the cause of [a greedy statement's excess](../safety/greedy-statement-passes-the-memory.md).

**Showed.** Twelve open cursors over sorts held 435 MiB of a node of 512. Twelve large `GROUP BY`s then took it past 640, where the case killed it.

**Cause.** Sandboxes may have what the node is not using, but that was checked only when one of them asked for more, or was at work. One that waited for its client or for rows kept its memory however the node grew.

**Fix.** While a sandbox is detached, its supervisor compares the sum with the limit every 20 ms. An excess of a sixteenth has the largest sandbox killed.

**Test.** The case, and `a_sandbox_that_asks_for_nothing_is_killed_once_the_node_has_grown` in `sandbox`.

**Cost.** Such a cursor gets a 413, as it already did if another sandbox wanted the memory.
