# store/clashing-key-unnamed

**Open.** It comes of [erasure-keeps-cluster-key](erasure-keeps-cluster-key.md). No row of any answer is wrong: pruning only reads more at a clash, and key directories do not use an outline that conceals a value.
Naming no values once any is concealed would cost every partial answer its list after an erasure. A longer hash would make every record longer. Neither has been done.

**Showed.** An outline concealed one value and spelled out another with the same 32-bit hash. It named only the second, so a partial answer or a loss would list too few `cluster_by` values as missing.

**Cause.** A hash counts as spelled out again once any value with that hash is. It takes an erasure, and two values of one partition that clash, as one pair in four billion does.

**Test.** `a_value_that_is_spelled_out_does_not_stand_for_another_with_its_hash` in `model/src/batch.rs`, which is expected to fail. `a_clash_of_hashes_rules_out_neither_value` beside it shows that pruning is safe.
