# inputs/load-refuses-twelve-hour-times

**Showed.** `01:00:00 PM` fitted no `TIME`, with any flag.

**Cause.** A `TIME` was passed on as it was written.

**Fix.** `--time-format` reaches a `TIME`, and AM and PM need no flag there.

**Test.** The case, and `load::exports::dates_and_amounts_do_not_become_text` in `end_to_end`.
