# inputs/load-no-header

**Showed.** The first of three readings became the columns' names.

**Cause.** The first line was always the header.

**Fix.** A first line with a time above a column of times is a row. One with only numbers may be years that name columns, so it is refused until `--header` or `--no-header` says. [File dialects](../../file-dialects.md) has the design.

**Test.** `load::dialects::meter_exports_give_their_sums`.
