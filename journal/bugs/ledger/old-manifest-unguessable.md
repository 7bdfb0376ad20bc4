# ledger/old-manifest-unguessable

**Open.** What is left of [old-manifest-gone-unlistable](old-manifest-gone-unlistable.md), whose two fixes are what was tried. No row is lost, and no answer is wrong.
Which batch had which seq is then on no disk. Only the epoch's digest can tell a right guess, and an epoch of a few dozen batches has more orders than can be tried.

**Showed.** A folder of format 3 whose producer had drawn its seqs at random lost every copy of a manifest before it was upgraded. Its rows are served, but until they expire the table cannot be listed, verified or backed up,
retries of those batches get a 503, and the cluster is not `healthy`. `INSERT … SELECT` into a new table gets the rows out, without their identities.

**Cause.** The guess fails if a producer's batches were not saved in the order of their seqs, or lie in several partitions, or have seqs over 16 million. It also fails if the stores no longer have an entry as it was,
because its batch has expired or an erasure has narrowed its `cluster_by` values. It is not tried for a shard of over 200,000 batches.
The segments have the seqs once their audit has run. Batches that were still in a store's log or in no closed epoch at that time get them only after a flush or a later start.

**Test.** The case, which CI expects to fail. With `CONTROL=1` it loses the manifests after the audit, and holds.
