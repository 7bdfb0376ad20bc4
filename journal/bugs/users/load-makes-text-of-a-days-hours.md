# users/load-makes-text-of-a-days-hours

**Found by** an independent check that worked as a data engineer.

**Showed.** `0:00` to `23:30` became text, whose greatest value is `9:30`.

**Cause.** `10:00` and `1.1.26` needed no advice, and so voted for text.

**Fix.** Every cell of that shape counts, and one that would sort wrongly stops `--create`. Seven versions that differ only in front look like days, and need `--type`.

**Test.** The case, and `no_guess_rounds_a_number_or_sorts_times_wrongly`.
