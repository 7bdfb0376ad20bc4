"""P13, P17, P20: after meters have moved, windows that a directory of recent rows serves stay right under late rows, removals, erasure, expiry, faults and looks back."""
# Nightly: it takes longer than a few seconds.
import collections

from _pairs import Readings, answer_to, await_erasures, await_rows, expect, hours_ago

from lab import Cluster, case, demand

METERS = [nth * nth * 7 % 1_000_003 for nth in range(4000)]
GATEWAYS = ("n0", "n1", "n2")


def questions(table, since):
    sums, rows = collections.Counter(), f"FROM {table.name} WHERE ts >= '{hours_ago(since)}'"
    for meter, hour, wh in table.rows():
        if hour <= since:
            sums[meter] += wh
    top, meter = sorted(([total, meter] for meter, total in sums.items()), reverse=True)[:20], METERS[2000 + table.chance.randrange(100)]
    return [(f"SELECT sum(wh), meter {rows} GROUP BY 2 ORDER BY 1 DESC, 2 DESC LIMIT 20", top),
            (f"SELECT count(DISTINCT meter), coalesce(sum(wh), 0) {rows}", [[len(sums), sums.total()]]),
            (f"SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY meter ORDER BY ts) AS nth {rows}) AS r WHERE nth = 1", [[len(sums)]]),
            (f"SELECT sum(wh) {rows} AND meter = {meter}", [[sums.get(meter)]])]


def walk(c, table):
    chance, earlier, served = table.chance, [], []
    for hour in range(100, 0, -10):
        for producer, own, swapped in (("a", 0, hour < 80), ("b", 1000, hour >= 80)):
            table.send(producer, METERS[own:own + 1000] + METERS[2000 + 1000 * swapped:][:1000], hour)

    def late_rows():
        table.send("a", chance.sample(METERS[2000:2100], 30), *chance.sample(range(40, 101, 10), 2), chance.choice([10, 20, 30]))

    def a_retraction():
        table.retract(*chance.choice([identity for identity, rows in table.batches.items() if rows][-3:]))

    def a_deletion():
        rest, first = chance.randrange(11), chance.randrange(10, 100)
        answer_to(c, f"DELETE FROM {table.name} WHERE meter % 11 = {rest} AND ts >= '{hours_ago(first)}'")
        table.forget(lambda meter, hour: meter % 11 == rest and hour <= first)

    def an_erasure():
        await_erasures(c)

    def an_expiry():
        c.sql(f"ALTER TABLE {table.name} SET (retention = '35 hours')")
        await_rows(c, f"SELECT count(*) FROM {table.name} WHERE ts <= '{hours_ago(40)}'", [[0]])
        table.expired_hours = 40

    def a_lost_disk():
        c.kill(node := chance.choice(["n3", "n4", "n5"]))
        check("while a worker is down")
        c.wipe(node)
        c.start(node)
        check("while a worker catches up")
        demand(c.healthy(), "it does not recover")

    def check(when):
        for since in (40, chance.choice([10, 30, 50, 100])):
            node = chance.choice(GATEWAYS)
            for sql, due in questions(table, since):
                expect(c, sql, due, when, node)
                earlier.append((sql, due, answer_to(c, sql, node)["snapshot"]))
            served.append("recent rows" in str(answer_to(c, f"EXPLAIN {earlier[-4][0]}", node)["rows"]))
        for sql, due, snapshot in chance.sample(earlier, 4):
            status, answer = c.ask(sql, chance.choice(GATEWAYS), as_of=snapshot)
            demand(status in (410, 503) or status == 200 and answer["rows"] == due, f"{when}, as of {snapshot}, {sql} gave {status} {answer}")
    check("after the move")
    steps = [a_retraction, a_deletion, an_erasure, an_expiry, a_lost_disk]
    for step in [*chance.sample(steps, len(steps)), an_erasure]:
        for change in (late_rows, step):
            change()
            check(f"after {change.__name__}")
    print(f"{table.name}: a recent directory served {sum(served)} of {len(served)} windows")
    assert any(served), "no directory of recent rows was made"


@case
def _():
    with Cluster(6, erase_within_ms=3000) as c:
        walk(c, Readings(c, "plain", is_keyed=False, options=", expiry = 'row'"))
        walk(c, Readings(c, "keyed", is_keyed=True))
