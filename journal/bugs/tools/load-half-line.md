# tools/load-half-line

**Showed.** A line that was half written was saved as a wrong value for good.

**Cause.** A last line without its line break was a row like any other.

**Fix.** It is a batch of its own. If that batch's digest is later that of a beginning of the line, it is replaced. If it is the file's first row, the
file gets an identity that says so, and keeps it when the row grows. A line over 64 KiB that has grown, and half a line that 516628f saved among other
rows, are still refused as changed.

**Test.** `load::again::half_a_line_is_replaced_once_it_has_grown`, end to end.

**Cost.** The replacement takes the right `remove`.

An independent check found that another file of the same name, whose first row begins with an earlier file's only and unended row, replaces that row.
Nothing tells the two apart, so the summary now says whenever half a line has been replaced. `--another` keeps both.
