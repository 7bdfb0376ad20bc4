# The session's time zone

**The problem.** `SET TIME ZONE` was refused, and a utility's days are local. Every cast between an instant and a date, a wall-clock time or a text depends on the zone, as do `date_trunc`, `extract`, `to_char` and adding a day.

**Options.**

| option | why not |
| --- | --- |
| Send the zone with each fragment | Rollups, cached partials and a waiting `DELETE` would each have to store it, which changes stored formats. |
| Rewrite the statement's text | Whether `a < b` needs the zone depends on the types of both. |
| **Typing makes the zone an argument** | |

So `ts::date` becomes `(ts AT TIME ZONE z)::date`, and a constant is converted once, which keeps pruning by time. Only the gateway's caches of plans, results and encoded rows have the zone in their keys. In UTC nothing is added.

**Views** are stored as text, without a zone. PostgreSQL fixes a view's constants when it is made, and runs its casts in the reader's zone. Here a view's constants are always read in UTC, and a materialized view is read wholly in UTC.
`CREATE` plans the view both ways and refuses it if the plans differ. To store the zone would need a change of the ledger's format.

**Checked** by `differ.py --zone` in `Europe/Zurich`, `America/St_Johns` and `CET`, which as a setting has summer time and after `AT TIME ZONE` has none.

**A mistake.** `time_bucket` came to relabel its column even where no wall-clock time was in the plan. Nothing erased that call, so no rollup served it. The script that demands a rollup caught it.

**Left.** An hourly view serves no local day: a zone's offset was no whole hour before about 1900, and the choice of a rollup does not know which times a table has. The zone that JDBC sends unasked is still ignored, so that its programs keep their answers.
