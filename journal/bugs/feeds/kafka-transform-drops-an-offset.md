# feeds/kafka-transform-drops-an-offset

**Found by** an independent check of the connectors.

**Showed.** `--transform 'ts=coalesce(read_at, sent_at)'` saved 12:00+01:00 as 12:00 UTC.

**Cause.** Each transform was cast to its column's type, and a cast to `TIMESTAMP` drops an offset.

**Fix.** A transform whose value is a text is not cast, and the rules for a batch read it. A text that only SQL's cast understands now needs that cast written out.

**Test.** The case, and `a_transforms_text_keeps_its_offset` in `kafka/decoder/mapping_tests.rs`.
