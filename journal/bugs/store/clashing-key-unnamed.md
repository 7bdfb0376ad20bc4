# store/clashing-key-unnamed

**Showed.** An outline concealed one value and spelled out another with the same 32-bit hash. It named only the second, so a partial answer or a loss would list too few `cluster_by` values as missing. No row of any answer was wrong.

**Cause.** It came of [erasure-keeps-cluster-key](erasure-keeps-cluster-key.md). A hash counted as spelled out again once any value with that hash was. It took an erasure, and two values of one partition that clash, as one pair in four billion does.

**Fix.** An outline that has any hash names no values. A loss is made from records, which have only hashes, and takes its values from its shard's outline. It now gives up a hash only if that outline does not have the hash itself, for then the outline spells out every value that has it.

**Test.** `a_value_that_is_spelled_out_does_not_stand_for_another_with_its_hash` and `a_hash_is_revealed_as_all_the_values_that_have_it` in `model/src/batch.rs`.

**Cost.** Once an erasure has concealed a value of a partition, its partial answers have `"cluster_by": null` for good, where the list used to come back with the value. So has a loss of a batch with that value.
