"""P3, P9, P20, P33, P54, P64: random work on a table whose retention shrinks and grows, checked against a model.

Arguments: a seed, `batch` or `row`, seconds, `wide` for three partitions, and `faults` to stop and wipe nodes meanwhile.
"""
import collections
import random
import subprocess
import sys
import time

from _retention import ago
from lab import BINARY, Cluster, case, demand, until

draw, BY_ROW, SECONDS = random.Random(sys.argv[1]), sys.argv[2] == "row", int(sys.argv[3])
AGES, FOREVER = (2, 20, 40, 60), 999
Row = collections.namedtuple("Row", "batch age lasts wh")


class Story:
    def __init__(self, c):
        self.c, self.kept, self.down, self.ids, self.is_restored = c, FOREVER, None, 0, False
        self.rows, self.folded, self.sent, self.past = {}, [], {}, []

    def node(self):
        return draw.choice([it for it in ("n0", "n1", "n2") if it != self.down])

    def call(self, method, path, body=None):
        kind = "text/csv" if isinstance(body, str) else "application/json"
        for _ in range(100):
            if (reply := self.c.call(method, path, body, self.node(), kind))[0] not in (0, 429, 503):
                break
            time.sleep(0.2)
        return reply

    def sql(self, sql, **options):
        status, answer = self.call("POST", "/v1/query", {"sql": sql} | options)
        demand(status == 200, f"{sql}: {status} {answer}")
        return answer

    def new_rows(self, batch):
        ages = [draw.choice([it for it in AGES if it < self.kept])] * draw.choice([1, 1, 3, 3, 300, 300, 20_000 if batch else 9])
        ages += draw.choices([it for it in AGES if it < self.kept or not BY_ROW], k=draw.choice([0, 0, 2]))
        self.ids += len(ages)
        rows = {self.ids - n: Row(batch, age, age if BY_ROW else min(ages), 1) for n, age in enumerate(ages)}
        return rows, [(n, n // 2 % 5000, str(ago(days=it.age, hours=draw.uniform(0, 30))), it.age, 1) for n, it in rows.items()]

    def save(self):
        producer = f"p{draw.randrange(3)}/"
        batch = producer + str(sum(it.startswith(producer) for it in self.sent))
        rows, values = self.new_rows(batch)
        csv = "id,meter,ts,age,wh\n" + "".join(",".join(map(str, it)) + "\n" for it in values)
        status, reply = self.call("PUT", f"/v1/tables/t/batches/{batch}", csv)
        if status != 410 or not self.is_restored:
            demand(status == 200 and not reply["duplicate"] and not reply.get("expired_rows"), f"{batch}: {status} {reply}")
            self.rows |= rows
            self.sent[batch] = csv
        return batch, status, collections.Counter(it.age for it in rows.values())

    def insert(self):
        rows, values = self.new_rows(None)
        self.sql(f"INSERT INTO t (id, meter, ts, age, wh) VALUES {str(values)[1:-1]}")
        self.rows |= rows

    def replay(self):
        for batch in draw.sample(sorted(self.sent), min(len(self.sent), 10)):
            status, reply = self.call("PUT", f"/v1/tables/t/batches/{batch}", self.sent[batch])
            counts = any(it.batch == batch for it in self.rows.values())
            demand(status == 200 and reply["duplicate"] or status == 410 and not counts, f"{batch} again: {status} {reply}")

    def retract(self):
        if batches := sorted({it.batch for it in self.rows.values() if it.batch}):
            batch = draw.choice(batches)
            reply = self.call("DELETE", f"/v1/tables/t/batches/{batch}")
            demand(reply[0] == 200, f"retracting {batch}: {reply}")
            self.rows = {n: it for n, it in self.rows.items() if it.batch != batch}
            return batch

    def delete(self):
        self.sql(f"DELETE FROM t WHERE id % 17 = {(rest := draw.randrange(17))}")
        self.rows = {n: it for n, it in self.rows.items() if n % 17 != rest}

    def update(self):
        self.sql(f"UPDATE t SET wh = wh + 1 WHERE id % 7 = {(rest := draw.randrange(7))}")
        self.rows = {n: it._replace(wh=it.wh + (n % 7 == rest)) for n, it in self.rows.items()}

    def rewrite(self):
        self.sql(f"ALTER TABLE t ADD COLUMN c{draw.randrange(10**9)} INT DEFAULT 1")

    def retain(self):
        self.kept = draw.choice([it for it in (10, 30, 50, 70, FOREVER) if it != self.kept])
        self.sql(f"ALTER TABLE t SET (retention = '{'forever' if self.kept == FOREVER else f'{self.kept} days'}')")
        self.folded += [it for it in self.rows.values() if it.lasts > self.kept]
        self.rows = {n: it for n, it in self.rows.items() if it.lasts < self.kept}
        until(lambda: self.sql("SELECT count(*) FROM t")["rows"] == [[len(self.rows)]], 60)
        return self.kept

    def tool(self, *args):
        done = subprocess.run([BINARY, *args, self.c.folder / "backup", "--url", self.c.nodes[self.node()]["http"]], capture_output=True, text=True, timeout=90)
        demand(not done.returncode, f"{args}: {done.stderr[-400:]}")

    def backup(self):
        self.tool("backup", "--to")

    def restore(self):
        self.backup()
        self.sql("DROP MATERIALIZED VIEW lasting PURGE")
        self.sql("DROP TABLE t CASCADE PURGE")
        self.tool("restore", "--from")
        self.past, self.is_restored = [], True

    def fault(self):
        if node := self.down:
            if is_wiped := draw.random() < 0.4:
                self.c.wipe(node)
            self.c.start(node)
            demand(self.c.healthy(node=self.node()), f"not healthy: {self.c.state(self.node())['problems']}")
            self.down = None
            return node, "wiped" if is_wiped else "back"
        self.down = self.node()
        self.c.kill(self.down)
        time.sleep(2)
        return self.down, "killed"

    def check(self):
        def by_age(rows):
            return [[age, len(own), sum(own)] for age in AGES if (own := [it.wh for it in rows if it.age == age])]
        rows, meter = list(self.rows.values()), draw.choice([self.ids, draw.randint(0, self.ids)]) // 2 % 5000
        for sql, due in [
            ("SELECT age, count(*), sum(wh)::int FROM t GROUP BY 1 ORDER BY 1", by_age(rows)),
            ("SELECT age, sum(n)::int, sum(wh)::int FROM plain GROUP BY 1 ORDER BY 1", by_age(rows)),
            ("SELECT age, sum(n)::int, sum(wh)::int FROM lasting GROUP BY 1 ORDER BY 1", by_age(rows + self.folded)),
            (f"SELECT count(DISTINCT meter) FROM t WHERE ts < '{ago(days=30).date()}'", [[len({n // 2 % 5000 for n, it in self.rows.items() if it.age > 30})]]),
            ("SELECT count(*) FROM t", [[len(rows)]]),
            ("SELECT count(DISTINCT meter) FROM t", [[len({n // 2 % 5000 for n in self.rows})]]),
            (f"SELECT id, wh FROM t WHERE meter = {meter} ORDER BY 1", sorted([n, it.wh] for n, it in self.rows.items() if n // 2 % 5000 == meter)),
        ]:
            answer = self.sql(sql, cache=draw.random() < 0.7)
            demand(answer["rows"] == due, f"{sql}: {str(answer['rows'])[:200]}, and not {str(due)[:200]}")
        self.past.append((answer["snapshot"], by_age(rows)))
        for snapshot, then in draw.choices(self.past[-30:], k=3):
            age = draw.choice(AGES)
            sql = f"SELECT age, count(*), sum(wh)::int FROM t WHERE ts BETWEEN '{ago(days=age + 4).date()}' AND '{ago(days=age - 2).date()}' GROUP BY 1"
            status, answer = self.call("POST", "/v1/query", {"sql": sql, "as_of": snapshot})
            demand(status == 410 or status == 200 and answer["rows"] == [it for it in then if it[0] == age], f"{age} as of {snapshot}: {status} {answer.get('rows', answer)}, and not {then}")


@case
def _():
    with Cluster(9 if "wide" in sys.argv else 3, epoch_batches=draw.choice([2, 8, 8192]), erase_within_ms=draw.choice([6000, 86_400_000])) as c:
        print(c.flags)
        c.sql(f"CREATE TABLE t (id INT, meter INT, ts TIMESTAMP, age INT, wh INT) WITH (time_column = 'ts', cluster_by = 'meter', expiry = '{sys.argv[2]}')")
        for view in ("plain", "lasting WITH (retention = 'forever')"):
            c.sql(f"CREATE MATERIALIZED VIEW {view} AS SELECT ts::date, age, count(*) AS n, sum(wh) AS wh FROM t GROUP BY 1, 2")
        story, began = Story(c), time.monotonic()
        while (spent := time.monotonic() - began) < SECONDS:
            weights = {"save": 14, "insert": 2, "replay": 3, "retract": 2, "delete": 1, "update": 2, "rewrite": 0.3, "retain": 7, "backup": 2,
                       "restore": 3 * (spent > SECONDS * 0.6), "fault": 2 * ("faults" in sys.argv)}
            [step] = draw.choices(list(weights), list(weights.values()))
            print(f"{spent:.0f} {step}", end=" ")
            print(getattr(story, step)() or "")
            story.check()
        print("problems:", c.state(story.node())["problems"])
        demand(not c.panics(), "a node panicked")
