# feeds/load-gives-a-late-row-the-first-hour

**Found by** an independent check of the connectors.

**Showed.** A meter's late second 02:30 replaced its first.

**Cause.** The flag counted only the rows that the order had left open.

**Fix.** The order and the flag never share a night. The flag counts every row, and refuses a third. [load-without-guesses.md](../../load-without-guesses.md) has the options.

**Test.** The case, and `no_two_rows_of_a_series_get_one_instant`.
