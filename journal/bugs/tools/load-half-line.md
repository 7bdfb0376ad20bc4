# tools/load-half-line

**Showed.** A line that was half written was saved as a wrong value for good.

**Cause.** A last line without its line break was a row like any other.

**Fix.** It is a batch of its own. If that batch's digest is later that of a beginning of the line, it is replaced. A line over 64 KiB that has grown
is still refused as changed, and a first row that has grown as another first row; the batch can then be retracted.

**Test.** `load::again::half_a_line_is_replaced_once_it_has_grown`, end to end.

**Cost.** The replacement takes the right `remove`.
