# tools/load-reads-past-the-end

**Showed.** A file grew between its opening and its first batch. It was saved whole under the identity of half a first row, and counted twice once it was rotated. And if a file grew just after its end had been read, the rest of that line, `00` of `2500`, was taken for a row.

**Cause.** Reading went on after the end of the file had been seen.

**Fix.** A run reads nothing after the first end that it sees.

**Test.** `load::again::a_first_row_is_saved_at_the_length_that_the_file_is_known_by`, end to end, and `the_rest_of_a_line_that_is_written_later_is_no_row` in `load/text.rs`.

**Cost.** Rows that are written just after that wait for the next run.

**Attack.** Files and pipes with and without a last line break were loaded whole.
