# tools/kafka-swapped-names

**Showed.** Without `--columns`, the fields of a CSV record go by place. After two columns had swapped their names, a running consumer's decoder put each field into the other column, where a consumer that was started afterwards does not.

**Cause.** The places were turned into names at the start.

**Fix.** The consumer stops if one of those names has moved to another of those places.

**Test.** `fields_that_go_by_place_do_not_follow_names_that_are_swapped` in `kafka/decoder.rs`.

**Cost.** Such a consumer must be started again.

**Attack.** An independent check read it, and found that an added column or a plain rename is treated as before.
