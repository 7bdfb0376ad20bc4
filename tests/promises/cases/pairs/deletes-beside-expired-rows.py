"""P33, P61, P64: a DELETE also erases a table's expired rows, which changes no answer, be it cached, from a view or a look back."""
# Nightly: it takes longer than a few seconds.
import concurrent.futures
import datetime
import random

from _pairs import SEED, answer_to, await_erasures

from lab import Cluster, case, demand, until

KINDS = [(", PRIMARY KEY (meter, day)", ""), ("", ", expiry = 'row'")]
TOTALS = "SELECT meter, count(*) AS n, sum(wh) AS wh FROM {} GROUP BY 1"


def walk(c, nth):
    chance, table, (key, option) = random.Random(f"{SEED}/{nth}"), f"t{nth}", KINDS[nth % 2]
    c.sql(f"CREATE TABLE {table} (meter INT, day DATE, wh INT{key}) WITH (time_column = 'day'{option})")
    c.sql(f"CREATE MATERIALIZED VIEW {table}_plain AS {TOTALS.format(table)}")
    if outlives := nth % 4 < 2:
        c.sql(f"CREATE MATERIALIZED VIEW {table}_kept WITH (retention = 'forever') AS {TOTALS.format(table)}")
    today, rows = datetime.datetime.now(datetime.UTC).date(), {}
    for seq in range(8):
        batch = {(chance.randrange(8), chance.randrange(0, 200, 10)): chance.randrange(1000) for _ in range(60)}
        c.save(table, f"p{seq % 3}", seq, "meter,day,wh\n" + "".join(f"{meter},{today - datetime.timedelta(age)},{wh}\n" for (meter, age), wh in batch.items()))
        rows |= {(meter, age, 0 if key else seq): wh for (meter, age), wh in batch.items()}

    def totals(oldest):
        each = {meter: [wh for row, wh in rows.items() if row[0] == meter and row[1] < oldest] for meter in range(8)}
        return [[meter, len(own), sum(own)] for meter, own in each.items() if own]

    def check(days):
        for source, oldest in 3 * [(f"({TOTALS.format(table)}) AS it", days), (f"{table}_plain", days), *outlives * [(f"{table}_kept", 999)]]:
            found = answer_to(c, f"SELECT * FROM {source} ORDER BY 1")["rows"]
            demand(found == totals(oldest), f"{source} gave {found} for {totals(oldest)}")

    for meter, days in enumerate(range(175, 0, -40)):
        c.sql(f"ALTER TABLE {table} SET (retention = '{days} days')")
        assert until(lambda days=days: answer_to(c, f"SELECT count(*) FROM {table} WHERE day < current_date - {days}")["rows"] == [[0]], 90)
        check(days)
        bill = answer_to(c, of_last := f"SELECT sum(wh) FROM {table} WHERE meter = 7")
        c.sql(f"DELETE FROM {table} WHERE meter = {meter}")
        rows = {row: wh for row, wh in rows.items() if row[0] != meter or row[1] > days}
        check(days)
    await_erasures(c)
    check(days)
    status, again = c.ask(of_last, as_of=bill["snapshot"])
    demand(again.get("rows") == bill["rows"] or bill["rows"] == [[None]], f"a bill of {bill['rows']} is now {status} {again}")


@case
def _():
    with Cluster(6, erase_within_ms=3000) as c, concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda nth: walk(c, nth), range(8)))
