# inputs/load-refuses-a-delimiter-after-each-row

**Showed.** A file whose rows end in a delimiter was refused unless its header did too.

**Cause.** A header had to have as many fields as the rows.

**Fix.** If all rows of the sample have one more field, and it is empty, it is padding. A value in it is still refused.

**Test.** The case, and `load::exports::a_header_may_lack_the_last_delimiter_of_its_rows_or_repeat_a_name` in `end_to_end`.
