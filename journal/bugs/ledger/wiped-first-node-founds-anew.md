# ledger/wiped-first-node-founds-anew

**Showed.** The first node of a cluster had no seeds and lost its disk. It founded a new cluster, and the two others, whose only seed it was, exited.

**Cause.** A node without seeds founds by itself, and seeds of another cluster overruled even a node whose own was there.

**Fix.** A lone node without seeds admits no other, and names that setting. Seeds stop no node that has joined its cluster since it started, or that
any of its own replicas answers. A cluster that grew in this way under an earlier version must give its first node seeds, which that node says at each
start.

**Test.** `a_node_without_seeds_admits_no_other` and `a_seed_that_has_founded_another_cluster_does_not_stop_this_one`, in the ledger's suite
`cluster`.

**Cost.** A single node must be restarted with `seeds` before the cluster can grow.
