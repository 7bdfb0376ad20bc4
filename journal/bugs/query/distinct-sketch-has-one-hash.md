# query/distinct-sketch-has-one-hash

**Showed.** Ids that were chosen by their hash were counted 29% short, on every cluster.

**Cause.** Sketches hashed without a seed.

**Fix.** Each process seeds them by its cluster's id, which is drawn at random, before it does anything as a member. Sandboxes are told the seed with each request, and a checkpoint under another seed is ignored. The hashes that name a join's small side have the seed too. The id has 32 bits and is known to whoever has a node's folder, its log or a backup, so this guards against those who only choose values.

**Test.** `answers::each_cluster_draws_its_own_hash_and_all_its_processes_use_it` in the `end_to_end` suite.

**Cost.** Two clusters give different estimates for the same rows. A simulation has no seed.
