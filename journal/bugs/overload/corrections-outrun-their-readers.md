# overload/corrections-outrun-their-readers

**Found by** an independent check of overload.

**Showed.** After 30 s of restatements, a healthy and idle cluster answered nothing for a minute or more.

**Cause.** Nothing tied the rate of corrections to that of the resolver.

**Fix.** A replica whose resolver is two seconds behind delays its acknowledgements. Five seconds behind, it is named in `problems`. See [the design](../../resolver-backlog.md).

**Test.** `replicas_that_are_behind_with_corrections_say_so_and_slow_producers_down`.

**Cost.** Such batches take up to a second longer. A single huge statement still makes readers wait, but the cluster says so.
