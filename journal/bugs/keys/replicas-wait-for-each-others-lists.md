# keys/replicas-wait-for-each-others-lists

**Showed.** After all workers had restarted, six of ten partitions answered no query for 20 s, and their homes looked up every key at the gateways meanwhile.

**Cause.** A worker that had not yet heard the catalog took its tables for unkeyed, and told its peers that all its rows were resolved. So each of three replicas paused its resolver to take the next one's list of superseded rows. An offer waits for the resolver's turn, so all waited until a call timed out.

**Fix.** Such a worker says that it has resolved nothing, and one that is taking a list refuses to offer its own. Two further restarts refused no list.

**Test.** `replicas_that_want_each_others_lists_do_not_wait_for_each_other`. No test covers the first half alone.
