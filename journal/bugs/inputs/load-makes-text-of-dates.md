# inputs/load-makes-text-of-dates

**Showed.** `--create` made `TEXT` of `01/Dec/2013`, `1/13/26 0:15` and `9,25 kWh`, so `max` was wrong.

**Cause.** Only spellings that the loader could read counted as dates or numbers.

**Fix.** Two more spellings of dates are read. A column that merely has the shape of dates, times of day or amounts stops the load, which names `--time-format`, `--type` or the new `--unit`.

**Test.** The case, and `load::exports::dates_and_amounts_do_not_become_text` in `end_to_end`.
