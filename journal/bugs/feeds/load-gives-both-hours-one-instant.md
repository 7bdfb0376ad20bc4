# feeds/load-gives-both-hours-one-instant

**Found by** an independent check of the connectors.

**Showed.** Without a key, and with a meter in a `DECIMAL`, the flag put both hours into the first.

**Cause.** If no series was found, each row was a series of its own.

**Fix.** Every exact type may name a series. If none is known and a time comes twice, the load stops and asks for `--series`.

**Test.** The case, and `load::exports::a_night_with_gaps_is_refused_until_the_flags_settle_it` in `end_to_end`.
