# limits/repeated-key-stalls-the-resolver

**Found by** an independent check of the limits. Its lines of code are those of release 0.6.

crash or hang · unusual use · P42, P44, D76

**Showed.** A partition has 700,000 meters on nodes with 1 GiB. One batch of 2.4 MB then has 200,000 rows of one meter at one time, as from a stuck clock. It is confirmed, and no query of the table is answered for over 60 s, in 2 of 2 runs. All three replicas spin. The time grows with the square: 50,000 rows took 10 s, so by arithmetic 900,000 take about an hour with the default memory.

**Cause.** By reading, crates/store/src/resolver/recent_keys.rs:95 enters each row of a forgotten series under its key's tag, so equal keys form one chain. step.rs:172 walks that whole chain for each of those rows.

**Fix.** The index enters each pair of tag and source once, and a key with several suspects is no longer asked for the rivals of each. An entry costs one comparison more.

**Test.** The case, and `recent_keys::tests::a_key_that_a_batch_repeats_has_one_entry`.
