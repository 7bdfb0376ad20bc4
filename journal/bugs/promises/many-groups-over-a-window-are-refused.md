# promises/many-groups-over-a-window-are-refused

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · unusual use · P22, D13

**Showed.** With 256 MiB, three million groups of a `lag`'s result get a 413, in 2 runs of 2. sql.md allows any number, and they are answered without the window. journal/what-was-in-force.md mentions it.

**Cause.** By the journal, the gateway's sandbox must merge all groups that span the window's partitions.

**Fix.** It is open. This has been proposed: Send those groups through the shuffle, as for any other aggregate.

**Test.** The case, which is expected to fail.
