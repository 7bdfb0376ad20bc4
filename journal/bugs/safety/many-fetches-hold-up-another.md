# safety/many-fetches-hold-up-another

**Showed.** Beside 128 fetches from a partition that is out of reach, a fetch from a sound one got no answer in 15 s.

**Cause.** Each fetch kept one of the few turns for half a second, whatever it waited for. One that had lost its turn then took its rows outside any bound.

**Fix.** A fetch takes its turn only to ask one holder, and keeps it until its rows count against the budget. No holder may have more than half of the turns, and those who queue for a holder leave once it is suspect.

**Test.** `repair::fetches_from_holders_that_are_away_or_hung_do_not_hold_up_another`, in the suite `stories` of `tallyfold-ingest`.

**Cost.** Half as many batches come from one holder at once.
