# A second check of the fixes to queries

An independent check of `6e0c0dd2`, `98eb06c1`, `77bbab5c`, `0e697035`, `7878a07f`, `a405f75e`, `7dfd515f`, `cf7607b4`, `ec7dffa4` and `8ec8e90f`.
It ran `ffade0d4` on a busy machine, and compared with `80438098`, `02dc40cf` and PostgreSQL.

## What broke

| Bug | Kind |
|---|---|
| [A prepared text gains an offset](../bugs/sql/prepared-text-gains-an-offset.md) | Regression |
| [A recursion drops a declared decimal](../bugs/sql/recursion-drops-a-declared-decimal.md) | Regression |
| [A large rounded numeric has no text](../bugs/sql/large-rounded-numeric-has-no-text.md) | Regression |
| [An overdrawn pool refuses other steps](../bugs/sql/overdrawn-pool-refuses-other-steps.md) | Regression |
| [A sound checkpoint is called damaged](../bugs/ledger/sound-checkpoint-is-called-damaged.md) | Regression, only in the log |
| [A session loses rewritten and folded rows](../bugs/record/session-loses-rewritten-and-folded-rows.md) | Hole in a fix |

These have no case:

- A divided fold of 5 million rows had not ended after 200 s under one view, nor after 100 s and 420 s under three. `problems` stayed empty. The leader cancels it after 15, 30, 60 and 120 s, and each try begins anew. With a quantile alone it took 45 s.
- A count over a join gets a retryable 503 if an expiry falls within it: 23 of 1,626 times, and 24 of 1,696 on `80438098`.
- At the level `debug`, a failed statement's value is logged if it stands in backticks or typographic quotes.
- A sort for 66,000 short rows among 530,000 long ones ran out of 256 MiB, where `80438098` answered. It was run once.

## What held

- **Streams.** 519 cursors over plain, keyed and row-expiring tables, with joins, windows and groups, while other rows expired each second. One run had no faults, one had kills and pauses, one also had erasures and small slices, and one mixed `e03d4c76` with `02dc40cf`. No row was wrong, and only queries that read the departing rows broke off.
- **Joins.** About 2,100 answers of several fragments agreed with themselves during expiry.
- **Looks back.** Fourteen runs had random writes and removals on six tables, and up to two losses. Three then set a retention. No complete answer differed from the one given at its snapshot.
- **Folds.** Exact measures stayed the same in three folds that ended, one of a keyed table under kills.
- **Sessions** kept their rows after `UPDATE`, `MERGE`, a transaction and `ADD COLUMN`.
- **`verify`** gave no false verdict on eleven queries. A condition on a time in a join's `ON` gives 3.
- **Groups** with rare long texts gave the answers of `80438098`.

No test's demand was listed as replaced.

## Runs that the scripts spoiled

- Five runs of looks back killed two voters before their partial queries, and one left a table's loss unconfirmed and got 503s. That seed held once losses of no counted batch were given up too.
- Two misread `rows_at_most`, and two later ones held. With `detailed_batches = 16`, partial looks back got the documented 503s.
- Two left a table empty after the retention. Their seeds had ended with its `TRUNCATE`, and two further runs kept all recent rows.
- Two folds named an unknown setting, and one wrote too many keys in a transaction. In the first run of `verify`, nothing expired.

## Leads

- `336e427d` and `149e7a76`, which mend four of these bugs, were read and not run.
- The cut of frequent values was only read.
- Whether every 410 after a loss is needed.
- A divided fold under changing leaders, each of which begins with 15 s of patience.
- The checkpoint's warning after `cluster finalize`.
