# inputs/load-reads-a-span-as-an-offset

**Showed.** `05/17/2024 08:00-09:00` was saved as 17:00 UTC.

**Cause.** A batch takes `-09:00` for an offset, and `load` passed it on.

**Fix.** `load` judges the column, also in Parquet's text. If the offset moves with the clock, or no place has it, a span is saved as its start. In doubt the load stops and names `--after-dash`.

**Test.** The case, and `load::exports::the_end_of_a_span_is_no_offset` in `end_to_end`.
