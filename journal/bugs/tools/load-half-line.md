# tools/load-half-line

**Showed.** A line that was half written was saved as a wrong value for good.

**Cause.** A last line without its line break was a row like any other.

**Fix.** It is a batch of its own. If that batch's digest is later that of [the beginning of the line](load-whole-line-replaced.md), it is replaced. If it is the file's first row, the
file gets an identity that says so, and keeps it when the row grows, [which takes `--as`](load-other-file-replaces-row.md). A file of which 516628f saved half a line is still refused as changed.

**Test.** `load::again::half_a_line_is_replaced_once_it_has_grown`, end to end.

**Cost.** The replacement takes the right `remove`.
