# store/erasure-overtakes-a-delta

**Showed.** In an independent check with slow cores: a replica heard of an erasure while it was decoding a delta that renews a base. An erased name then stayed in its `delta-bases.1`.

**Cause.** The replica forgot its bases and chains, and the delta, which had taken its context before, put both back. A context remembers series that have stopped.

**Fix.** If bases have been forgotten since a delta took its context, neither its sender nor its receiver keeps a base of it, and the receiver ends its chain. It forgets its chains and bases under one lock, under which it also decides whether to keep a chain.

**Test.** `deltas::a_delta_that_an_erasure_overtakes_leaves_no_base`, in the ingest crate's `stories`. It shows the receiver's side. The need for the lock was found by reading: the gap was a few instructions on two threads, which no story can aim at. The two unit tests of `replica/contexts.rs` demand that the lock is held there.

**Cost.** A whole copy for each producer whose delta was being decoded when any shard's bases were forgotten.

**Since.** Bases and chains have given way to [a dictionary with generations](../../series-dictionary.md). A delta that an erasure overtakes now changes only a dictionary that has been dropped, so the lock and its two unit tests are gone.
