"""P13, P18: queries that outlast several steps of a retention read the same rows in every stage and by every kind of step.

Arguments: a seed, and `faults` to kill and pause workers meanwhile.
"""
import collections
import itertools
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _common import at
from lab import Cluster, case, demand

SECONDS, METERS = 150, 400
TABLES = {"by_batch": ("", ""), "by_row": ("", ", expiry = 'row'"), "keyed": (", PRIMARY KEY (meter, seq, ts)", "")}
PAUSE = "(SELECT count(*) FROM generate_series(1, 4000) a, generate_series(1, 3000) b WHERE md5((a + b)::text) = '')"
# Each gives the sum of `wh` over ROWS.
SHAPES = [
    "SELECT sum(wh) FROM ROWS",
    "SELECT count(DISTINCT seq * 10000 + meter) FROM ROWS",
    "SELECT sum(n) FROM (SELECT seq, count(DISTINCT meter) AS n FROM ROWS GROUP BY 1) g",
    "SELECT sum(n) FROM (SELECT meter, seq, sum(wh) AS n FROM ROWS GROUP BY 1, 2) g",
    "SELECT sum(n) FROM (SELECT meter, sum(wh) AS n FROM ROWS GROUP BY 1 ORDER BY 2 DESC LIMIT 2000) g",
    "SELECT count(n) FROM (SELECT row_number() OVER (PARTITION BY meter ORDER BY seq) AS n FROM ROWS) w",
    "SELECT sum(a.wh) FROM (SELECT * FROM ROWS) a JOIN (SELECT * FROM ROWS) b USING (meter, seq)",
    "SELECT sum(wh) FROM (SELECT wh FROM ROWS AND meter = 7 UNION ALL SELECT wh FROM ROWS AND meter <> 7) u",
]


def feed(c, table):
    for seq in itertools.count():
        now = at(0)
        for wh in (5, 1) if table == "keyed" else (1,):
            rows = "".join(f"{seq % 3 * METERS + meter},{seq},{now},1,{wh}\n" for meter in range(METERS))
            c.call("PUT", f"/v1/tables/{table}/batches/p{seq % 3}/{seq * 10 + wh}", "meter,seq,ts,wh,version\n" + rows, content_type="text/csv")
        if seq % 20 == 0:
            c.ask(f"DELETE FROM {table} WHERE meter = {seq % METERS}")
        time.sleep(0.1)


def hurt(c, draw):
    while True:
        time.sleep(draw.uniform(5, 15))
        node = f"n{draw.randrange(3, 9)}"
        fault, cure = draw.choice([(c.kill, c.start), (c.pause, c.resume)])
        fault(node)
        time.sleep(3)
        cure(node)


@case
def _():
    draw = random.Random(sys.argv[1])
    with Cluster(9, gather_bytes=1 << 20, slice_bytes=1 << 18) as c:
        assert c.healthy()
        for table, (key, option) in TABLES.items():
            c.sql(f"CREATE TABLE {table} (meter INT, seq INT, ts TIMESTAMP, wh INT, version INT{key}) WITH (time_column = 'ts', retention = '20 seconds'{option})")
            c.sql(f"CREATE MATERIALIZED VIEW {table}_meters AS SELECT meter, sum(wh) FROM {table} GROUP BY 1")
            threading.Thread(target=feed, args=(c, table), daemon=True).start()
        time.sleep(22)
        if "faults" in sys.argv:
            threading.Thread(target=hurt, args=(c, draw), daemon=True).start()
        deadline, outcomes = time.monotonic() + SECONDS, collections.Counter()

        def keep_asking(table):
            while time.monotonic() < deadline:
                # The first stage reads the table before the pause, and hands its total to the last.
                first = f"SELECT min(wh + (SELECT sum(wh) FROM {table}) - 1 + {PAUSE}) FROM {table}"
                shapes = [first, *(it.replace("ROWS", f"{table} WHERE true") for it in SHAPES)]
                sql = "SELECT " + ", ".join(f"({it})::int" for it in shapes)
                status, answer = c.call("POST", "/v1/query", {"sql": sql, "cache": draw.random() < 0.5, "timeout_ms": 120_000}, timeout=130)
                demand(status == 200 and len(set(answer["rows"][0])) == 1, f"{table}: {status} {answer.get('rows', answer) if status else answer}")
                outcomes[table] += 1
        list(ThreadPoolExecutor(len(TABLES)).map(keep_asking, TABLES))
        print(dict(outcomes))
        demand(not c.panics(), "a node panicked")
