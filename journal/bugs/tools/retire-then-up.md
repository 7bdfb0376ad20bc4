# tools/retire-then-up

**Showed.** After `retire --url` and `cluster down`, `cluster up` failed on the retired node.

**Cause.** Only `retire --dir` took a node out of `cluster.json`.

**Fix.** `up` takes out a node that stops because it has been retired, says so, and goes on.

**Test.** `commands::only_a_member_that_the_cluster_can_spare_is_retired` in `end_to_end`.

**Cost.** None.
