# An independent check of the fixes of writes

It tried to break 22710df1, b112eaa9, ffb43c34 and 16f6fdcb on running processes of 8a973615. PostgreSQL and 02dc40cf
ran the same statements. Each case failed twice, and held without its trigger.

## What broke

| bug | class | on 02dc40cf |
| --- | --- | --- |
| [restore-loses-an-updated-row](../bugs/retention/restore-loses-an-updated-row.md) | lost data | holds |
| [row-updated-before-a-retention-is-lost](../bugs/retention/row-updated-before-a-retention-is-lost.md) | lost data | fails |
| [computed-year-gains-sixteen-places](../bugs/users/computed-year-gains-sixteen-places.md) | wrong answer | holds |
| [upgrade-moves-a-joined-views-days](../bugs/operator/upgrade-moves-a-joined-views-days.md) | wrong answer | holds |
| [repeated-number-is-divided-as-an-integer](../bugs/users/repeated-number-is-divided-as-an-integer.md) | wrong answer | fails |
| [upsert-cuts-a-repeated-time](../bugs/users/upsert-cuts-a-repeated-time.md) | wrong answer | fails |
| [privilege-ignores-what-a-view-reads](../bugs/safety/privilege-ignores-what-a-view-reads.md) | wrong answer | fails |
| [update-of-a-year-times-out](../bugs/retention/update-of-a-year-times-out.md) | broken promise | holds |
| [long-history-cannot-be-altered](../bugs/retention/long-history-cannot-be-altered.md) | broken promise | holds |

## The runs

| run | result |
| --- | --- |
| Counters with a log in the same transaction, with and without a key, at three levels of isolation: 70 s of kills and pauses; 150 s with one-way cuts too; 70 s on both releases before `finalize` | 43 faults, 6,952 confirmed commits, 5 unknown, 2,407 checked reads. Nothing was lost or doubled. |
| Three interleaved `SERIALIZABLE` sessions with savepoints, `COPY`, upserts and wide rows, replayed on PostgreSQL in the order of their commits | All 1,773 rounds agree. |
| Keyed deletes and updates beside batches and equal updates, with long keys and versions | 903 commits and 441 conflicts, none wrong. |
| 132 random tables, rewritten and held to a model of expiry at five retentions, 96 with quick erasure | All agree. |
| 440 updates under a retention of 15 s, with lasting views | Counts and sums are exact. |
| Updated tables beside untouched twins, while each disk in turn is wiped, twice | They agree. |
| The same through a backup | It lost a row. |
| Some 90 forms of `CREATE TABLE AS`, and 28 views read in another zone | The year above, and leads below. The views held. |
| Some 150 forms of `SET (a, b)`, `MERGE`, `ALTER` and parameters, also with wide rows | The two parameters above, and refusals that 02dc40cf has too. |
| Repeated inserts across paths, zones and renames; inserts under `as_of`; old snapshots across expiry and erasure | Nothing is worse than on 02dc40cf. |
| 28 tokens' privileges against their statements | The view above. |
| Updates of 365 to 4,200 daily batches | The timeout and the 413 above. An open update of 300 MB held up no other write. |

## Again on 212d66af

The cases of the year and of the two parameters hold. The four of retention and that of privileges still fail, and the upgrade's was not run.
One fix brought [number-beside-a-mean-becomes-a-double](../bugs/users/number-beside-a-mean-becomes-a-double.md), and a stored `max(extract(year …))` still has 16 places.
No table in a schema took an added default, which barred the check of defaults. c954c640 is meant to mend that, and was not run.

## Replaced tests

- `dialect/cases.txt` now wants a value in place of a refusal, and `view-delete-takes-the-others-column` a 400 and both rows. Both are as strict or stricter.
- `series-made-for-filtered-rows` now takes a clear refusal. That is weaker, but P21 allows it.
- `a_table_is_made_from_a_query_whole_or_not_at_all` now wants `3.0000000000000000` for `3.0`. It is as exact, but the former text was PostgreSQL's.
- `computed-year-gains-sixteen-places` has lost its demand that a stored sum can be squared. That is weaker: the overflow remains.

## Leads

- Seen once: `CREATE TABLE AS` keeps the left side's digits for a column shared by `USING` between two decimal types, and for `+p`. Later rows are rounded, unlike in PostgreSQL. It refuses a constant of 23 digits, which 02dc40cf took.
- Seen once: outside UTC, a materialized view that only reads another with a date in it is refused. 02dc40cf took it.
- Seen once: `INSERT … VALUES ($1::timestamptz, $1::date)` with an untyped `2026-01-01 23:00-05` stores another day than PostgreSQL.
- A `USING` that names a retyped column with its table fails, and speaks of `.dropped.2.`.
- An updated neighbour of a row from the future makes `clocks_ahead` name the gateway's producer.
- Not run: the defaults of 8c65de71; ec2777c2; `DELETE` from a view; expiry before `finalize`; full disks and power losses.
