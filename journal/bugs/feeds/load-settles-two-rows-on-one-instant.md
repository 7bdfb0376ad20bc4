# feeds/load-settles-two-rows-on-one-instant

**Found by** an independent check of the connectors.

**Showed.** In an export sorted by local time, one missing reading cost a keyed table 198 of 799 rows, with exit code 0.

**Cause.** A pass over the whole file allowed ties within a series, and trusted another series' guess.

**Fix.** A night is settled as a whole or not at all, and never so that two rows of a series share an instant. Such a file now needs `--repeated-hour`. [load-without-guesses.md](../../load-without-guesses.md) has the options.

**Test.** The case, and `load::exports::a_night_with_gaps_is_refused_until_the_flags_settle_it` in `end_to_end`.
