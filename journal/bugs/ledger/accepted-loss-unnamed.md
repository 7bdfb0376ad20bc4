# ledger/accepted-loss-unnamed

**Showed.** A single node's log was cut in half, and an operator ran `accept-loss`. Answers then lacked confirmed batches, were called complete, and named no loss.

**Cause.** Only the ledger's eras recorded an accepted loss, and answers name what is in their tables' lists of losses.

**Fix.** To accept a loss adds one of unknown size to every table. It is in `given_up` with null for its amounts, PostgreSQL clients get a warning, the shell prints a line, and backups carry it like any other loss.
It is named at every snapshot, since the ledger may have served before it heard the witness.

**Test.** The case; `forgetting::once_a_loss_is_accepted_its_witnesses_give_way` in the ledger's suite `cluster`; and `a_node_whose_ledger_has_forgotten_stops_and_keeps_the_rest_once_that_is_accepted` in `end_to_end`.

**Cost.** Tables that lost nothing name it too, and it never expires, since the forgotten rows may have had any time. A client that reads `given_up` must expect null there.
