# feeds/load-takes-a-late-row-for-the-clocks-turn

**Found by** an independent check of `load`.

**Showed.** One late row in a log of summer time moved all later rows by an hour, without a flag.

**Cause.** Any step back in the file passed for the turn of the clocks.

**Fix.** The step must be half an hour or more, unless the readings are too far apart for that, and some known series must show it itself. A series that lacks both readings at the turn may now need the flag.

**Test.** The case, and the unit tests of `repeated_hour::order`.
