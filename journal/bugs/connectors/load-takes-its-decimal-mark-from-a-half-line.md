# connectors/load-takes-its-decimal-mark-from-a-half-line

**Showed.** An independent check of clients loaded a growing file with semicolons, whose numbers are written like `1.234` for 1234. Whole, it is refused until a flag names the mark. Caught at `1.25` of `1.250`, it loaded with exit code 0, and each earlier number with a point was a thousand times too small. Once the line is whole, a load with `--decimal-comma` is refused as a changed file, so the wrong rows stay.

**Cause.** The sample (crates/tallyfold/src/load/dialect/sample.rs) includes a last line without its line break, and `DecimalMark::of` takes its cut number for proof of a decimal point.

**Fix.** A last number that more digits would give two readings is no evidence, if another number has two. A finished file that ends so, without a line break, now needs the flag too.

**Test.** The case, and `load::dialects::a_number_that_may_be_unfinished_settles_no_other` in `end_to_end`.
