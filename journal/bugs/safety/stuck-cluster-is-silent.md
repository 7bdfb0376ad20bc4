# safety/stuck-cluster-is-silent

**Showed.** With two of three nodes dead, the third logged nothing about it, and its `problems` named no node. A retirement that no worker could take over from left the cluster `healthy`.

**Cause.** Problems were only worked out for a client that asked, and a retiring replica that is whole was none.

**Fix.** The leader, and any node that is out of touch with it, logs the problems once they have lasted for two looks, ten seconds apart, and again each minute. They name the nodes that do not answer or whose disks fail, and a retiring one without a successor.

**Test.** `operations::a_cluster_that_is_stuck_says_why_in_its_log` in `end_to_end`, and `layout::a_retirement_that_cannot_finish_is_a_problem` in the suite `stories` of `tallyfold-ingest`.

**Cost.** One more survey every ten seconds, while the cluster is not healthy.
