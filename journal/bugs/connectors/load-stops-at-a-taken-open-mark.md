# connectors/load-stops-at-a-taken-open-mark

**Found by** an independent check of the last mends.

**Showed.** A file's last line had no line break, and was given up with its mark. The table had had a `DELETE` of another row. `load` then ends with a 409, and that line does not come back (P56). `02dc40cf` does the same, but `253bddc9` did not.

**Cause.** Since `34ed2d0c` [the ledger refuses given-up marks again](load-stops-at-a-given-up-mark.md). `mark_end` in `load/send.rs` goes on if that of a cut is refused, but not if that of an open line is.

**Fix.** `load` goes on past any mark that was given up and stays taken.

**Test.** The case, and `a_file_that_began_as_one_line_is_known_after_all_of_it_was_given_up` in `end_to_end`.
