# feeds/load-refuses-the-last-day-in-a-zone

**Found by** an independent check of the connectors.

**Showed.** `9999-12-31` was refused under `--zone`.

**Cause.** The library's instants end before that day.

**Fix.** The zone gives only the offset of a wall clock, for text and Parquet alike. It costs nothing.

**Test.** The case.
