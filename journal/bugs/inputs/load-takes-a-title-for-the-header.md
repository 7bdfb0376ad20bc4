# inputs/load-takes-a-title-for-the-header

**Showed.** Above a header that has `Usage` twice, the first title was taken for the header.

**Cause.** A line with a repeated name was never a header.

**Fix.** It is one if no line has distinct names. The repeats are numbered, as in `usage_2`.

**Test.** The case, and `load::exports::a_header_may_lack_the_last_delimiter_of_its_rows_or_repeat_a_name` in `end_to_end`.
