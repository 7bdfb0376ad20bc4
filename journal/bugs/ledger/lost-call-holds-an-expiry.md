# ledger/lost-call-holds-an-expiry

**Showed.** In seed 30420027 of the simulation, 46 rows of a table with a lasting view had not expired a minute after the storm. No answer was wrong.
That build did not seed tokio, and 25 more runs of the seed passed, so the cause comes from reading.

**Cause.** The leader and the gateway each waited an hour for a fold, unless its node became suspect. A message that is lost in a short cut makes nobody suspect.

**Fix.** The leader begins the step again after 15 s, and doubles that wait each time.

**Test.** `state_tables::a_lost_call_holds_no_expiry_up`, in which the rows never expired without the fix.
