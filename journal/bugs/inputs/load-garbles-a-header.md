# inputs/load-garbles-a-header

**Showed.** A header in Windows-1252 gave a new table names with U+FFFD.

**Cause.** The sample, which the names come from, is decoded lossily.

**Fix.** Such a name stops the load, which names `--encoding`.

**Test.** The case, and `load::exports::a_header_is_decoded_as_strictly_as_a_value` in `end_to_end`.
