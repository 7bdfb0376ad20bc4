"""P20: whatever has been corrected, removed and erased since, a look back at some meters gives what it gave at the time, or a 410."""
# Nightly: it takes longer than a few seconds.
import collections
import concurrent.futures
import random

from _pairs import SEED, answer_to, await_erasures

from lab import Cluster, case, demand

METERS, DAYS = 8, 6
KEYS = ["", "", ", PRIMARY KEY (meter, ts)", ", PRIMARY KEY (meter, ts)", ", PRIMARY KEY (meter)", ", PRIMARY KEY (meter, kind, ts)"]


def walk(c, nth):
    chance, table, answers, outcomes = random.Random(f"{SEED}/{nth}"), f"t{nth}", [], collections.Counter()
    c.sql(f"CREATE TABLE {table} (meter BIGINT, kind TEXT, ts {chance.choice(['DATE', 'TIMESTAMP'])}, wh INT{KEYS[nth % len(KEYS)]}) "
          f"WITH (time_column = 'ts', cluster_by = '{chance.choice(['kind', 'meter'])}')")
    c.sql(f"CREATE MATERIALIZED VIEW {table}_view AS SELECT meter, count(*), sum(wh) FROM {table} GROUP BY 1")
    meter, kind, day = (lambda: chance.randrange(METERS)), (lambda: chance.choice("ab")), (lambda: f"2026-01-{chance.randint(1, DAYS):02}")

    def condition(*others):
        some = chance.choice([f"meter = {meter()}"] * 3 + [f"meter IN ({meter()}, {meter()})", f"(meter = {meter()} OR meter = {meter()})", *others])
        return some + chance.choice(["", "", "", f" AND kind = '{kind()}'", f" AND ts < '{day()}'", f" AND ts = '{day()}'", f" AND ts <> '{day()}'",
                                     f" AND ts > '{day()} 12:00'::TIMESTAMP", f" AND wh % 2 = {meter() % 2}", " AND date_trunc('week', ts) = '2026-01-05'"])

    def save(seq):
        c.save(table, f"p{seq % 3}", seq, "meter,kind,ts,wh\n" + "".join(f"{meter()},{kind()},{day()},{chance.randrange(1000)}\n" for _ in range(chance.choice([2, 25]))))

    saved = 0
    for step in range(16):
        lot = chance.random() * (step > 2)
        if lot < 0.6:
            save(saved := saved + 1)
        elif lot < 0.9:
            c.sql(f"DELETE FROM {table} WHERE " + condition(f"meter % 5 = {meter()}", f"meter IN (SELECT max(meter) FROM {table})", f"(meter, kind) IN (({meter()}, 'a'), ({meter()}, 'b'))"))
        elif lot < 0.95:
            c.sql(f"UPDATE {table} SET wh = wh + 1 WHERE {condition()}")
        else:
            c.insist("DELETE", f"/v1/tables/{table}/batches/p{saved % 3}/{saved}")
        for _ in range(5):
            sql = chance.choice([f"SELECT * FROM {table} WHERE {condition()} ORDER BY 1, 2, 3, 4", f"SELECT meter, count(*), sum(wh) FROM {table} WHERE {condition()} GROUP BY 1 ORDER BY 1",
                                 f"SELECT * FROM {table}_view WHERE meter = {meter()}",
                                 f"SELECT count(*), sum(a.wh - b.wh) FROM {table} a JOIN {table} b USING (kind) WHERE a.meter = {meter()} AND b.meter = {meter()}"])
            answers.append((sql, answer_to(c, sql)))
    await_erasures(c)
    for sql, earlier in answers:
        status, answer = c.ask(sql, f"n{nth % 3}", as_of=earlier["snapshot"])
        demand(status in (410, 503) or status == 200 and answer["rows"] == earlier["rows"], f"as of {earlier['snapshot']}, {sql} gave {answer.get('rows', answer)} for {earlier['rows']}")
        outcomes[status] += 1
    return outcomes


@case
def _():
    with Cluster(6, erase_within_ms=3000) as c, concurrent.futures.ThreadPoolExecutor(12) as pool:
        print(outcomes := sum(pool.map(lambda nth: walk(c, nth), range(36)), collections.Counter()))
        assert outcomes[200] and outcomes[410]
