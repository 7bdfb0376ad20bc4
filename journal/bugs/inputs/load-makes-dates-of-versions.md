# inputs/load-makes-dates-of-versions

**Found by** an independent check of the first fix.

**Showed.** `--create` saved the firmware version `2024.1.2` as a date. No release did that.

**Cause.** `%Y.%m.%d` had joined the formats that need no flag.

**Fix.** It has left them, so `load` stops and names `--time-format` and `--type`.

**Test.** The case, and `dates_and_amounts_do_not_become_text`.
