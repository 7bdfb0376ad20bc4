# feeds/load-stuck-after-a-settled-hour

**Found by** an independent check of the connectors.

**Showed.** A file that grew by the hour was refused as changed, once later rows had overruled the flag.

**Cause.** Other series settled a gap after its row had been saved.

**Fix.** With known series, only a complete night overrules the flag, and there a true flag agrees with it.

The case first demanded that its hourly log loads unaided. [That needs a guess](lone-row-of-two-series-gets-the-later-hour.md), so it now allows one line to need its offset, adds a half-hourly log that needs none, and checks every instant after every load.

**Test.** The case, and `only_a_complete_night_overrules_the_flag`.
