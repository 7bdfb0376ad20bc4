# feeds/kafka-makes-null-of-an-avro-union

**Found by** an independent check of the connectors.

**Showed.** A transform was given NULL for each value of `["null", "long", "double"]`.

**Cause.** Avro was decoded to Arrow, whose cast of a union to text keeps one branch.

**Fix.** Avro is read value by value, by the walk that already checked it, so a union is simply its branch. Arrays and records reach a transform as JSON. For the cost, see [the design](../../kafka-identity.md).

**Test.** The case, and `each_branch_of_an_avro_union_has_its_own_value` in `kafka/decoder/mapping_tests.rs`.
