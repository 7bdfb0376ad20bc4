"""Mixes every kind of write to one table with ALTER, restarts, growth, erasure and restores, and compares answers with PostgreSQL (P17, P61).

    tests/promises/run tests/promises/keys.py [--seed 1] [--seconds 120 | --steps N] [--shape meter_time] [--plant]

A plain model says which rows count. PostgreSQL holds those rows, says what each statement does to them, and gives the right answers.
The same queries are asked after every step, so that caches and views have to follow the changes. It exits with 1 if any answer differs.
Unless --steps is given, it ends by replacing every worker in turn and asking each replica alone.
A seed always takes the same steps. With --plant the cluster alone is changed, and it exits with 1 unless that is noticed.
"""
import argparse
import csv
import datetime
import decimal
import io
import math
import random
import subprocess
import sys
import time

import psycopg

import parted
from differ import answer, plain, postgres
from lab import BINARY, Cluster, until

# The primary key and the options.
SHAPES = {
    "meter_time": (["m", "ts"], "time_column = 'ts', cluster_by = 'd', version_column = 'v'"),
    "no_version": (["m", "ts"], "time_column = 'ts', cluster_by = 'd'"),
    "text_key": (["name", "ts"], "time_column = 'ts', retention = '50 years', version_column = 'v'"),
    "clustered_key": (["d", "m", "ts"], "time_column = 'ts', cluster_by = 'd'"),
    "meter_only": (["m"], "time_column = 'ts', cluster_by = 'd', version_column = 'v'"),
    "scattered": (["name"], "placement = 'scattered'"),
    "time_only": (["ts"], "time_column = 'ts', cluster_by = 'm'"),
    "no_key": ([], "time_column = 'ts', cluster_by = 'd'"),
}
COLUMNS = {"m": "BIGINT", "name": "TEXT", "d": "TEXT", "ts": "TIMESTAMP", "kwh": "DECIMAL(12,3)", "volt": "DOUBLE PRECISION", "q": "TEXT", "v": "INT"}
START, FIRST_METER = datetime.datetime(2026, 3, 1), 10_000_000_000_000
VIEWS = [
    "SELECT d, date_trunc('hour', ts) AS h, count(*) AS n, sum(kwh) AS s, min(kwh) AS lo, max(kwh) AS hi, var_samp(kwh) AS va FROM t GROUP BY 1, 2",
    "SELECT m, date_trunc('day', ts) AS day, sum(kwh) AS s, count(kwh) AS n FROM t GROUP BY 1, 2",
    "SELECT q, count(*) AS n, sum(volt) AS s FROM t WHERE kwh > 1 GROUP BY 1",
]
QUERIES = VIEWS + [
    "SELECT count(*) FROM t",
    "SELECT count(*), sum(kwh), avg(volt) FROM t",
    "SELECT d, count(*), sum(kwh) FROM t GROUP BY 1",
    "SELECT d, min(kwh), max(kwh), max(ts), min(ts) FROM t GROUP BY 1",
    "SELECT d, count(DISTINCT m), percentile_disc(0.5) WITHIN GROUP (ORDER BY kwh) FROM t GROUP BY 1",
    "SELECT m, sum(kwh), count(*), max(ts) FROM t GROUP BY 1",
    "SELECT m, sum(kwh) FROM t GROUP BY 1 HAVING sum(kwh) IS NOT NULL ORDER BY 2 DESC, 1 LIMIT 5",
    "SELECT ts, sum(kwh), count(*) FROM t WHERE ts >= '2026-03-01 01:00' AND ts < '2026-03-01 05:10' GROUP BY 1",
    "SELECT d, sum(kwh) FROM t WHERE ts >= '2026-03-01 02:00' GROUP BY 1",
    "SELECT count(*), sum(kwh) FROM t WHERE d = 'd1'",
    "SELECT v, q, count(*) FILTER (WHERE kwh > 2), sum(CASE WHEN extract(hour FROM ts) < 3 THEN kwh * 2 ELSE kwh END) FROM t GROUP BY 1, 2",
    "SELECT m % 3, extract(minute FROM ts), sum(kwh), count(volt) FROM t WHERE m % 2 = 0 OR q = 'edited' GROUP BY 1, 2",
    "SELECT d, q, sum(kwh) FROM t GROUP BY ROLLUP (d, q)",
    "SELECT segment, count(*), sum(kwh) FROM t JOIN c USING (m) GROUP BY 1",
    "SELECT segment, count(t.m) FROM c LEFT JOIN t ON t.m = c.m AND t.kwh > 3 GROUP BY 1",
    "SELECT count(*) FROM c WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.m = c.m AND q = 'actual')",
    "SELECT count(*), sum(a.kwh - b.kwh) FROM t a JOIN t b ON a.m = b.m AND a.ts = b.ts + interval '15 minutes'",
    "SELECT DISTINCT ON (m) m, ts, kwh FROM t ORDER BY m, ts DESC, kwh",
    "SELECT count(*), sum(step) FROM (SELECT abs(kwh - lag(kwh) OVER (PARTITION BY m ORDER BY ts, kwh)) AS step FROM t) x WHERE step > 1",
    "SELECT m, ts, kwh FROM t WHERE kwh IS NOT NULL ORDER BY kwh DESC, m, ts LIMIT 7",
    "SELECT m, ts, kwh FROM t ORDER BY ts DESC, m, kwh LIMIT 7",
    "SELECT * FROM t",
]
# An automatic ANALYZE of these two tables may deadlock with their TRUNCATE.
AUDIT = """
CREATE TABLE audit (statement TIMESTAMPTZ, old t, new t) WITH (autovacuum_enabled = off);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (statement_timestamp(), OLD, NEW); RETURN NULL; END $$;
CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION note();
"""


def bag(rows):
    return rows.sqlstate if isinstance(rows, psycopg.Error) else sorted(map(plain, rows), key=repr)


class Run:
    def __init__(self, cluster, reference, seed, shape):
        self.c, self.pg, self.random = cluster, reference, random.Random(seed)
        self.key, options = SHAPES[shape]
        self.is_versioned = "version_column" in options
        self.batches, self.sent, self.past = {}, {}, []
        self.last_removal = -1  # the place in `past` of the last snapshot that may have had rows which are removed now
        self.seq = self.tick = self.shift = self.differences = self.answers = 0
        self.gateways = [cluster.pg(f"n{n}") for n in range(3)]
        columns = ", ".join(f"{name} {kind}" for name, kind in COLUMNS.items()) + (f", PRIMARY KEY ({', '.join(self.key)})" if self.key else "")
        cluster.sql(f"CREATE TABLE t ({columns}) WITH ({options})")
        reference.execute(f"SET statement_timeout = 0; CREATE TABLE t ({columns}) WITH (autovacuum_enabled = off); {AUDIT}")
        for side in (self.gateways[0], reference):
            side.execute("CREATE TABLE c (m BIGINT, segment TEXT)")
            side.execute(f"INSERT INTO c SELECT {FIRST_METER} + n, 's' || n % 4 FROM generate_series(0, 400, 3) n")

    def key_of(self, row):
        return tuple(row[list(COLUMNS).index(name)] for name in self.key) if self.key else row

    def winners(self):
        rows = [row for rows in self.batches.values() for row in rows]
        if self.is_versioned:
            rows.sort(key=lambda row: -1 if row[-1] is None else row[-1])
        return list({self.key_of(row): row for row in rows}.values()) if self.key else rows

    def mirror(self):
        self.pg.execute("SET session_replication_role = replica; TRUNCATE t, audit")
        with self.pg.cursor().copy("COPY t FROM STDIN") as copy:
            for row in self.winners():
                copy.write_row(row)
        self.pg.execute("RESET session_replication_role; ANALYZE t")

    def row(self, meter, tick, moved=False):
        pick = self.random.choice
        minutes = tick * 15 + (meter if self.key == ["ts"] else 0)
        return (FIRST_METER + meter, f"m{meter}", f"d{(meter // 40 + moved) % 8}", START + datetime.timedelta(minutes=minutes),
                None if self.random.random() < 0.02 else decimal.Decimal(self.random.randrange(5000)) / 1000,
                self.random.randrange(880, 960) / 4, pick(["estimated", "actual", "actual", None]), pick([1, 1, 2, 3, None]))

    def meter(self):
        return self.random.choice([self.random.randrange(6), self.random.randrange(320)])

    def instant(self):
        return f"'{START + datetime.timedelta(minutes=15 * self.random.randrange(self.tick + 1))}'"

    def send(self, producer, rows, replaces=None):
        self.seq += 1
        text = io.StringIO()
        csv.writer(text).writerows([list(COLUMNS), *rows])
        path = f"{self.seq}?replaces={replaces[0]}/{replaces[1]}" if replaces else self.seq
        self.c.save("t", producer, path, text.getvalue(), node=f"n{self.random.randrange(3)}")
        self.batches[producer, self.seq], self.sent[producer, self.seq] = rows, text.getvalue()
        if replaces:
            self.remove(replaces)
        return f"{producer}/{path}, {len(rows)} rows"

    def remove(self, identity):
        del self.batches[identity]
        self.last_removal = len(self.past) - 1

    def some_batch(self):
        return self.random.choice([identity for identity in self.batches if identity in self.sent] or [None])

    # Steps

    def readings(self):
        ticks = range(self.tick, self.tick + self.random.choice([1, 1, 4]))
        self.tick = ticks.stop
        meters = [[(p * 80 + n + self.shift) % 320 for n in range(80)] for p in range(4)]
        return [self.send(f"p{p}", [self.row(m, tick) for tick in ticks for m in meters[p] if self.random.random() < 0.98]) for p in range(4)]

    def move(self):
        """Some meters change their collector, for long enough to be handed over."""
        self.shift += self.random.choice([3, 40])
        return [self.readings() for _ in range(4)][-1]

    def corrections(self, replaces=None):
        rows = [self.row(self.meter(), self.random.randrange(self.tick + 1), self.random.random() < 0.2) for _ in range(self.random.choice([1, 5, 300]))]
        return self.send(f"fix{self.random.randrange(3)}", rows, replaces)

    def replacement(self):
        return self.corrections(self.some_batch())

    def retraction(self, identity=None):
        if identity := identity or self.some_batch():
            self.c.insist("DELETE", f"/v1/tables/t/batches/{identity[0]}/{identity[1]}")
            self.remove(identity)
        return identity

    def replay(self):
        identity = self.random.choice(list(self.sent))
        self.compare(f"the replay of {identity}", [[self.c.save("t", *identity, self.sent[identity])["duplicate"]]], [[True]])
        return identity

    def statement(self):
        pick, meter, key = self.random.choice, FIRST_METER + self.meter(), ", ".join(self.key)
        where = pick([f"t.m = {meter}", f"t.name = 'm{self.meter()}'", f"t.m = {meter} AND t.ts = {self.instant()}", f"t.ts = {self.instant()} AND t.d = 'd2'", "t.kwh > 4.95",
                      f"t.m IN ({meter}, {meter + 90}) AND t.ts < {self.instant()}", f"t.q IS NULL AND t.m % 50 = {meter % 50}", "t.kwh = (SELECT max(kwh) FROM t)",
                      f"t.m IN (SELECT m FROM c WHERE segment = 's1') AND t.ts = {self.instant()}", f"(t.m, t.ts) IN (({meter}, {self.instant()}), ({meter + 1}, {self.instant()}))"])
        change = pick(["kwh = t.kwh + 1", "q = 'edited', v = coalesce(t.v, 0) + 1", "kwh = NULL", "d = 'd' || t.m % 8", "ts = t.ts + interval '1 second'", "m = t.m + 1000, name = t.name || 'x'"])
        rows = {self.key_of(row): row for row in (self.row(self.meter(), self.random.randrange(self.tick + 2)) for _ in range(pick([1, 8])))}.values()
        values = "VALUES " + ", ".join("(" + ", ".join(f"CAST({'NULL' if v is None else repr(str(v))} AS {kind})" for v, kind in zip(row, COLUMNS.values())) + ")" for row in rows)
        on = " AND ".join(f"t.{name} = s.{name}" for name in self.key or ["m", "ts", "kwh"])
        returning = pick(["", " RETURNING t.m, t.ts, t.kwh, t.q"])
        return pick([
            f"DELETE FROM t WHERE {where}{returning}",
            f"DELETE FROM t USING c WHERE c.m = t.m AND {where}{returning}",
            f"UPDATE t SET {change} WHERE {where}{returning}",
            f"UPDATE t SET {change} WHERE {where}{returning}",
            f"UPDATE t SET q = c.segment FROM c WHERE c.m = t.m AND {where}{returning}",
            f"INSERT INTO t {values}{returning}",
            f"INSERT INTO t {values} ON CONFLICT DO NOTHING{returning}",
            f"INSERT INTO t {values} ON CONFLICT ({key}) DO UPDATE SET kwh = t.kwh + excluded.kwh, v = greatest(t.v, excluded.v){returning}" if key else f"INSERT INTO t {values}",
            f"MERGE INTO t USING ({values}) s ({', '.join(COLUMNS)}) ON {on} WHEN MATCHED AND s.kwh < 1 THEN DELETE WHEN MATCHED THEN UPDATE SET kwh = s.kwh "
            f"WHEN NOT MATCHED THEN INSERT VALUES ({', '.join(f's.{name}' for name in COLUMNS)})",
        ])

    def write(self):
        return self.both([self.statement()])

    def transaction(self):
        script = [self.statement(), *self.queries(2), "SAVEPOINT s", self.statement(), *self.random.choice([[], ["ROLLBACK TO s"]]), self.statement(), *self.queries(3)]
        return self.both(["BEGIN" + self.random.choice(["", " ISOLATION LEVEL REPEATABLE READ"]), *script, self.random.choice(["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"])])

    def both(self, script):
        gateway = self.random.choice(self.gateways)
        for sql in script:
            print("   ", sql[:400])
            self.compare(sql, answer(gateway, sql), self.due(sql))
        changes = self.pg.execute("SELECT statement, (old).*, (new).* FROM audit ORDER BY 1").fetchall()
        for statement in dict.fromkeys(change[0] for change in changes):
            self.apply(statement, [(change[1:9], change[9:]) for change in changes if change[0] == statement])

    def due(self, sql):
        """Keys are checked once for a whole UPDATE. PostgreSQL does so for a deferrable key, which its ON CONFLICT does not take."""
        if not (self.key and sql.startswith("UPDATE")):
            return answer(self.pg, sql)
        declare = f"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD CONSTRAINT t_pkey PRIMARY KEY ({', '.join(self.key)})"
        _, rows, _ = (answer(self.pg, it) for it in (f"{declare} DEFERRABLE", sql, declare))  # A failed transaction undoes the first itself.
        return rows

    def apply(self, statement, pairs):
        """Each pair has a row before and after a statement, with NULLs where there is none. Without a key, an updated row stays its batch's."""
        gone = {self.key_of(old) for old, new in pairs if old[0] is not None and (not self.key or self.key_of(old) != self.key_of(new))}
        updated = {old: new for old, new in pairs if not self.key and None not in (old[0], new[0])}
        self.batches = {identity: [updated.get(row, row) for row in rows if row in updated or self.key_of(row) not in gone] for identity, rows in self.batches.items()}
        self.batches[statement] = [new for old, new in pairs if new[0] is not None and old not in updated]
        if gone:
            self.last_removal = len(self.past) - 1

    def view(self):
        number = self.random.randrange(len(VIEWS))
        self.c.sql(f"DROP MATERIALIZED VIEW IF EXISTS view{number}")
        self.c.sql(f"CREATE MATERIALIZED VIEW view{number} AS {VIEWS[number]}")
        return number

    def alter(self):
        there, back = self.random.choice([("ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME TO t"), ("DROP TABLE t", "UNDROP TABLE t"),
                                          *((f"ALTER TABLE t RENAME COLUMN {name} TO x", f"ALTER TABLE t RENAME COLUMN x TO {name}") for name in ("m", "ts", "v"))])
        self.c.sql(there), self.c.sql(back)
        return there

    def restart(self):
        nodes = self.random.choice([["n3"], ["n4"], list(self.c.nodes)])
        how = self.random.choice(["kill", "down"]) if len(nodes) > 1 else self.random.choice(["kill", "wipe"])
        self.c.cli("down") if how == "down" else self.c.kill(*nodes)
        if how == "wipe":
            self.c.wipe(*nodes)
        self.c.cli("up", "--nodes", str(len(self.c.nodes)))
        self.c.healthy()
        self.gateways = [self.c.pg(f"n{n}") for n in range(3)]
        return how, nodes

    def growth(self):
        self.c.cli("up", "--nodes", str(min(len(self.c.nodes) + 3, 12)))
        return len(self.c.nodes)

    def restore(self):
        folder = self.c.folder / f"backup{self.seq}-{len(self.past)}"
        self.tool("backup", "--to", folder)
        self.c.sql("DROP TABLE t, c PURGE")
        self.tool("restore", "--from", folder)
        self.past, self.last_removal = [], -1

    def tool(self, verb, *args):
        done = subprocess.run([BINARY, verb, "--url", f"http://{self.c.nodes['n0']['http']}", *args], capture_output=True, text=True)
        self.compare(f"{verb} {args}: {done.stdout[-300:]} {done.stderr[-300:]}", [[done.returncode in (0, 3)]], [[True]])

    def verify(self):
        self.tool("verify", *self.queries(1))

    # Judging

    def queries(self, count):
        meter = self.meter()
        lookups = [f"SELECT * FROM t WHERE m = {FIRST_METER + meter}", f"SELECT count(*), sum(kwh) FROM t WHERE name = 'm{meter}'",
                   f"SELECT * FROM t WHERE m = {FIRST_METER + meter} AND ts >= {self.instant()}", f"SELECT count(*) FROM t WHERE ts = {self.instant()}",
                   f"SELECT m, sum(kwh) FROM t WHERE m IN ({FIRST_METER + meter}, {FIRST_METER + 1000 + meter}, {FIRST_METER + self.meter()}) GROUP BY 1"]
        return self.random.sample(QUERIES + lookups * 2, count)

    def compare(self, what, ours, theirs):
        self.answers += 1
        got, due = bag(ours), bag(theirs)
        if got != due:
            self.differences += 1
            detail = f"{str(ours)[:300]}, not {str(theirs)[:300]}" if str in (type(got), type(due)) else (
                f"{len(got)} rows for {len(due)}; extra {[row for row in got[:3000] if row not in due][:3]}, lacking {[row for row in due[:3000] if row not in got][:3]}")
            print(f"DIFFERS: {what[:700]}: {detail}")

    def check(self):
        self.mirror()
        for sql in self.queries(12):
            self.compare(sql, answer(self.gateways[self.random.choice([0, 0, 0, 1])], sql), answer(self.pg, sql))
        sql = self.random.choice(QUERIES[:10])
        self.past.append((self.c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM t"})["snapshot"], sql, answer(self.pg, sql)))
        snapshot, sql, due = self.past[place := self.random.choice(range(len(self.past))[-12:])]
        self.gateways[0].execute(f"SET as_of = {snapshot}")
        got = answer(self.gateways[0], sql)
        self.gateways[0].execute("RESET as_of")
        if not (isinstance(got, psycopg.Error) and "eras" in str(got) and place <= self.last_removal):
            self.compare(f"as of {snapshot}: {sql}", got, due)

    def renew(self):
        """Every worker gets an empty disk in turn. Then each replica answers alone, so that none can hide behind another."""
        def is_healthy(what):
            self.compare(f"healthy {what}", [[healthy := self.c.healthy()]], [[True]])
            return healthy

        parted.fill(self.c)
        self.c.kill(*self.c.nodes), self.c.start(*self.c.nodes)  # The ledger must then feed the workers from its disk.
        if not is_healthy("after a restart"):
            return
        for node in self.c.nodes:
            self.c.kill(node), self.c.wipe(node), self.c.start(node)
            if not is_healthy(f"after {node} was replaced"):
                return
        for replica, others in parted.lone_replicas(self.c.state()):
            self.c.kill(*others)
            node = next(f"n{n}" for n in range(3) if f"n{n}" not in others)
            until(lambda: self.c.ask(parted.QUERY, node, cache=False, timeout_ms=10_000)[0] == 200, 60)
            with self.c.pg(node) as gateway:
                gateway.execute("SET cache = false")
                self.compare(f"{replica} alone: {parted.QUERY}", answer(gateway, parted.QUERY), parted.DUE)
                for sql in ["SELECT * FROM t", *VIEWS]:
                    self.compare(f"{replica} alone: {sql}", answer(gateway, sql), answer(self.pg, sql))
            self.c.start(*others)
            if not is_healthy(f"after {replica} was alone") or self.differences:
                return

    def plant(self):
        """Whether a true history passes, and each of the errors that the cluster alone is then given is noticed."""
        self.readings()
        self.mirror()
        (identity, rows), *_ = self.batches.items()
        self.both([f"UPDATE t SET q = 'edited' WHERE m = {rows[0][0]}"])
        self.retraction(identity)
        self.check()
        is_sound, kept = not self.differences, next(row for row in self.winners() if row[4] is not None and row[0] != rows[0][0])
        one_row = f"m = {kept[0]} AND ts = '{kept[3]}'"
        errors = {
            "a reading is off by a watt hour": (f"UPDATE t SET kwh = kwh + 0.001 WHERE {one_row}", f"UPDATE t SET kwh = kwh - 0.001 WHERE {one_row}"),
            "a row counts that no batch has": (f"INSERT INTO t (m, name, d, ts, q) VALUES ({rows[1][0]}, '{rows[1][1]}', '{rows[1][2]}', '2026-02-01', 'edited') ON CONFLICT DO NOTHING", "SELECT 1"),
        }
        for what, (harm, mend) in errors.items():
            before = self.differences
            self.c.sql(harm), self.check(), self.c.sql(mend)
            self.past.pop()
            print(f"{what}: {'caught' if self.differences > before else 'MISSED'}")
            is_sound &= self.differences > before
        return is_sound


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--steps", type=int, help="in place of --seconds, so that a slow machine does the same as a fast one")
    parser.add_argument("--plant", action="store_true")
    parser.add_argument("--shape", choices=SHAPES, default="meter_time")
    args = parser.parse_args()
    with postgres() as reference, Cluster(9, epoch_batches=16, erase_within_ms=[20_000, 86_400_000][args.seed % 2]) as cluster:
        run, deadline, steps = Run(cluster, reference, args.seed, args.shape), math.inf if args.steps else time.monotonic() + args.seconds, 0
        if args.plant:
            sys.exit(not run.plant())
        weights = {run.readings: 8, run.move: 2, run.corrections: 12, run.replacement: 4, run.retraction: 6, run.replay: 2, run.write: 16, run.transaction: 8,
                   run.view: 3, run.alter: 2, run.restart: 1.5, run.growth: 0.7, run.restore: 1, run.verify: 2}
        step = run.readings
        while time.monotonic() < deadline and steps != args.steps and run.differences < 6:
            print(steps, step.__name__)
            print("   ", step())
            run.check()
            step, steps = run.random.choices(list(weights), list(weights.values()))[0], steps + 1
        run.compare("all rows", *(answer(side, "SELECT * FROM t") for side in (run.gateways[2], reference)))
        if not args.steps:
            run.renew()
        print(*cluster.panics(), f"{run.differences} of {run.answers} answers differ, in {steps} steps on {len(cluster.state()['partitions'])} partitions", sep="\n")
        sys.exit(bool(run.differences or cluster.panics()))


if __name__ == "__main__":
    main()
