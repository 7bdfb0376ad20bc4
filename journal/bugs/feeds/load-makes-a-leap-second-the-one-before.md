# feeds/load-makes-a-leap-second-the-one-before

**Found by** an independent check of `load`.

**Showed.** Under `--time-format`, 23:59:60 became 23:59:59, and replaced that row in a keyed table.

**Cause.** The library cuts second 60 to 59.

**Fix.** The second is put back, so that it is the next midnight as everywhere else.

**Test.** The case.
