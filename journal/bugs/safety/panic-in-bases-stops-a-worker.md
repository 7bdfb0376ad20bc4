# safety/panic-in-bases-stops-a-worker

**Showed.** In a story with a panic planted in the file of delta bases, all three replicas stopped, and none could start again. No input is known that does it.

**Cause.** The bases are only a cache, but their writing and reading were not contained. Nor were the erasure of key directories, the eviction of a worker's idle caches, and a gateway's warm-up.

**Fix.** A panic there counts as a file that cannot be written or read, as an erasure that has failed and is tried again, or as nothing.
The scrubber and the audit are not contained, since a replica that has stopped checking its rows must not pass for a sound one.

**Test.** `deltas::a_panic_while_bases_are_written_or_read_costs_no_node` in the suite `stories` of `tallyfold-ingest`. The other three have none that runs by itself.
Three processes with a panic planted in each of those, in rollups and in the cache, stayed up and gave 40 right answers. Their erasure waited, and ended once the panic was taken out.

**Cost.** None.

**Attack.** An independent check found nothing by reading: after a panic in a write the file is written anew, and an erasure counts as done only once that has succeeded.
