# ledger/dead-spare-takes-a-seat

**Showed.** A gateway died, and a voter was retired within a second. Its seat went to the dead gateway, which left two live voters of three.

**Cause.** A spare counted as up to date for a second after its last answer.

**Fix.** A spare takes a seat only if it has acknowledged the newest layout, and so the retirement itself. One that dies after that is a voter that has died.

**Test.** `reseating::a_spare_that_has_just_died_takes_no_seat`, in the ledger's suite `cluster`.

**Cost.** A seat may move a quarter of a second later.
