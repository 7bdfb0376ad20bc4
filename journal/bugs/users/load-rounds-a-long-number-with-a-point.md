# users/load-rounds-a-long-number-with-a-point

**Found by** an independent check that worked as a data engineer.

**Showed.** Twenty codes like `541448860012345601.0` became one double.

**Cause.** Only whole spellings were tested for rounding.

**Fix.** Every spelling's digits are compared with the double's, and `--create` names `--type`. Up to 17 digits with over six places pass, since some programs print doubles with an inexact last digit.

**Test.** The case, and `no_guess_rounds_a_number_or_sorts_times_wrongly`.
