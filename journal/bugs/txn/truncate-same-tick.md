# txn/truncate-same-tick

**Showed.** Four transactions that each truncated a table and filled it left the rows of all four.

**Cause.** Commands of one log entry share a snapshot, and a truncation spares the batches of its own snapshot.

**Fix.** `Step::Truncate` fails if the table has gained a batch in its own entry, or since its statement answered. So that this starves no lone `TRUNCATE` of a busy table, truncating transactions are applied first within their entry.

**Test.** `removals::reloads_that_share_a_tick_leave_one_load`, in the suite `queries` of `node`.

**Cost.** Of rival reloads one commits, and the others get 40001.
