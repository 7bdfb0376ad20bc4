# tests/beats-fails-by-chance

**Found by** an independent check of the tests.

**Showed.** `keys::beats` failed once in 27 runs, with 41 entries where it allowed 25. It passed with the routing ahead switched off.

**Cause.** The test took the last two of five seconds of a load, and assumed that the beat was long by then. Its runs differ although time is simulated. Of 121 traced runs, one had 41 entries: it had spent 1,100 entries on its first 900 batches, as under a bypass, which may last three seconds, and its beat grew long only after 3.8 s, where others' did after 1 to 1.5 s. Another had 26, since a few commits missed their beat and took ticks of their own. Both are timing that the group commit allows. And with hops of a millisecond, a part costs no beat, so neither figure showed the feature.

**Fix.** The test judges the last 600 batches that met a long beat, of eight seconds. It demands that 50 of their 60 parts are on two replicas 15 ms after they came; without the feature 17 were. The limit of 200 ms stays. In place of the number of entries, three in four batches must share theirs with nine others.

**Test.** `a_row_of_another_partition_is_delivered_while_its_batch_waits_for_the_beat`.
