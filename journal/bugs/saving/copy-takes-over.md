# saving/copy-takes-over

**Showed.** An independent check started an older copy of a node's folder at another address, with seeds that named only new addresses. When the real node was restarted, the copy took its place, and a `DROP TABLE PURGE` through the copy dropped the real table. The real node was then mostly turned away. With copies of all three nodes, a rolling restart once had two nodes turned away, and once stopped the real ledger as having forgotten. Commit `516628f` refused the copy.

**Cause.** A node may now change its address, and any process with a folder of the cluster counts as having moved once the old address is silent. The copy finds the first cluster by the addresses in its own ledger.

**Fix.** A node moves only if it is started with `has_moved`. Without that, a replica at another address polls nobody, and says why in its log.

**Test.** `members::a_copy_of_a_folder_does_not_take_the_place_of_a_node_that_restarts`, in the ledger's suite `cluster`.

**Cost.** A new setting.
