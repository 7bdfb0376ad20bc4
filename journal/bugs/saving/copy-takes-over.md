# saving/copy-takes-over

**Open.** No fix has been tried. A node at a new address could speak only to the replicas that its seeds name, or move only when a setting says so. Until then, start copies of a cluster's folders only where they cannot reach it.

**Showed.** An independent check started an older copy of a node's folder at another address, with seeds that named only new addresses. When the real node was restarted, the copy took its place, and a `DROP TABLE PURGE` through the copy dropped the real table. The real node was then mostly turned away. With copies of all three nodes, a rolling restart once had two nodes turned away, and once stopped the real ledger as having forgotten. Commit `516628f` refused the copy.

**Cause.** A node may now change its address, and any process with a folder of the cluster counts as having moved once the old address is silent. The copy finds the first cluster by the addresses in its own ledger.
