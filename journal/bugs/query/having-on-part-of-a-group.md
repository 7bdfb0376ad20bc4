# query/having-on-part-of-a-group

**Showed.** `HAVING sum(cost) / sum(kwh) > 1` failed with a division by zero for good, once a meter had also reported in a second partition.

**Cause.** Under a directory that was out of date, a worker finished its part of the group. Its error replaced the reply that would have asked for a census.

**Fix.** The part that fails may as well be in the partition that has nothing new to register, so the gateway decides: after an error in values under a directory, it takes a census of every partition and asks once more.

**Test.** `caveats::no_query_fails_on_one_partitions_part_of_a_group` in the node's `queries` suite.

**Cost.** A grouped query that truly fails on a value may be run twice.
