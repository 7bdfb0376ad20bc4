# saving/other-cluster-answers

**Showed.** A worker of another cluster with the same name got a dead worker's address, and its rows were summed in a complete answer.

**Cause.** The hello compared only the clusters' names, and only the ledger's own messages had the cluster's id.

**Fix.** The hello has the id, and a connection between two different ids is refused. A node that has no id knows nothing, and closes all its
connections when it gets one.

**Test.** `nodes_of_two_clusters_with_one_name_exchange_nothing`, in net's suite `calls`.

**Cost.** The hello has a new field, and a new node opens its first connections twice.
