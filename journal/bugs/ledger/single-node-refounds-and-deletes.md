# ledger/single-node-refounds-and-deletes

**Showed.** A node without seeds that started once without its folder `ledger` founded a new cluster, and its worker then deleted the old rows.

**Cause.** Only that folder said which cluster the node belonged to.

**Fix.** The cluster's id is also the name of a file in `witness`, which existing folders gain at their next start. A node with either file founds
nothing and waits for its ledger. One that has shards and neither file is refused as a founder, by itself and by `cluster init`. A folder that names
two clusters is refused.

**Test.** `a_node_that_has_lost_its_ledger_founds_no_other_cluster` and `no_cluster_is_founded_over_rows`, in the ledger's suite `cluster`.

**Cost.** One more folder on each node. To start afresh, the whole data folder must be emptied.
