# ledger/unreadable-log-fails-every-life

**Showed.** By reading, and then by a test: a file of the ledger that stayed unreadable kept its replica from ever starting.

**Cause.** Only a bad checksum counted as damage.

**Fix.** A replica that cannot read its files twice, 3 s apart, starts empty once enough voters have answered to show that they have all that was
committed.

**Test.** `a_voter_whose_log_stays_unreadable_fetches_it_again`, in the ledger's suite `cluster`.

**Cost.** None.
