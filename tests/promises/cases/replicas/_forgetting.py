"""Retention and lasting views across `accept-loss` and give-ups: `_forgetting.py SEED ROUNDS [NODES]`.

Each view has a group for each row. No row may count twice, none may be lacking unless the answer names a loss that is large enough,
and an expiry must leave the view as it was.
"""
import datetime
import random
import shutil
import sys
import time

from lab import Cluster, case, demand, until
from _replicas import answer, put, revive

TABLES = {"by_batch": ("", ""), "by_row": ("", ", expiry = 'row'"), "by_key": (", PRIMARY KEY (id, ts)", "")}
r, TODAY = random.Random(int(sys.argv[1])), datetime.datetime.now(datetime.UTC).date()


class Trial:
    def __init__(self, c):
        self.c, self.sent, self.kept, self.due = c, [], 200, {it: set() for it in TABLES}

    def send(self, table, name, rows):
        status, reply = put(self.c, table, name, "id,ts\n" + "".join(f"{id},{TODAY - datetime.timedelta(age)}\n" for age, id in rows), r.choice(list(self.c.nodes)))
        demand(status in (200, 409, 410), f"{table} {name}: {status} {reply}")
        if status == 200 and not reply["duplicate"]:
            self.due[table] |= {id for _, id in sorted(rows)[:len(rows) - reply.get("expired_rows", 0)]}

    def feed(self):
        for table in list(TABLES) * 12:
            seq, ages = len(self.sent), r.choices(range(max(5, self.kept - 45), self.kept, 10), k=r.choice([1, 3]))
            self.sent.append((table, f"p{r.randrange(4)}/{seq}", [(r.choice(ages), seq * 100 + it) for it in range(50)]))
            self.send(*self.sent[-1])

    def check(self, when):
        found = {}
        for table in TABLES:
            status, body = answer(self.c, f"SELECT id, n FROM {table}_v", f"n{r.randrange(3)}")
            demand(status == 200, f"{when}: {table}_v: {body}")
            found[table], sizes = {id for id, _ in body["rows"]}, [it.get("rows") for it in body.get("given_up", [])]
            lacking, twice = self.due[table] - found[table], sum(n != 1 for _, n in body["rows"])
            print(f"{when}: {table} has {len(found[table])}, lacks {len(lacking)}, names {sizes}")
            demand(not twice and len(lacking) <= sum(filter(None, sizes)), f"{when}: {table}_v has {twice} rows twice, lacks {len(lacking)} and names {sizes}")
        return found

    def expire(self):
        before, self.kept = self.check("before an expiry"), self.kept - 10
        for table in TABLES:
            self.c.sql(f"ALTER TABLE {table} SET (retention = '{self.kept} days')")
        for table in TABLES:
            sql = f"SELECT 1 FROM {table} GROUP BY id{' / 100' * (table == 'by_batch')} HAVING max(ts) < now() - interval '{self.kept} days'"
            demand(until(lambda: answer(self.c, sql)[1].get("rows") == [], 90), f"{table} does not expire: {self.c.state()['problems']}")
        demand(self.check("after an expiry") == before, "an expiry has changed a view")

    def mend(self):
        def step():
            revive(self.c)
            for name in [*TABLES, *(f"{it}_v" for it in TABLES)]:
                status, body = self.c.call("GET", f"/v1/tables/{name}/lost")
                if status == 200 and (batches := sum(it["batches"] for it in body["lost"])):
                    print("gives up", name, batches, self.c.call("POST", f"/v1/tables/{name}/lost/give-up", {"batches": batches})[0])
            return self.c.healthy(3)
        if not until(step, 60):
            names = {name for it in self.c.state()["partitions"] for name in it.get("incomplete_tables", [])}
            print(self.c.log("n1")[-3000:])
            demand(False, f"the cluster stays unhealthy: {[(it, self.c.call('GET', f'/v1/tables/{it}/lost')) for it in names]}")
        self.c.kill(*self.c.nodes)
        [shutil.rmtree(self.c.data(it) / "set-aside", ignore_errors=True) for it in self.c.nodes]
        revive(self.c)
        demand(self.c.healthy(), "the cluster is not healthy after a restart")

    def forget(self):
        c, due, kept = self.c, {table: set(ids) for table, ids in self.due.items()}, self.kept
        c.kill(*c.nodes)
        keepers = [it for it in c.nodes if (c.data(it) / "ledger").exists()]
        [shutil.copytree(c.data(it) / "ledger", c.folder / f"{it}.old") for it in keepers]
        revive(c)
        assert c.healthy()
        self.feed()
        self.expire()
        time.sleep(r.choice([0, 3, 15]))
        c.kill(*c.nodes)
        [shutil.rmtree(c.data(it) / "ledger", ignore_errors=True) for it in c.nodes]
        [(c.folder / f"{it}.old").rename(c.data(it) / "ledger") for it in keepers]
        revive(c)
        assert until(lambda: "forgotten" in str(c.ask("SELECT count(*) FROM by_row", timeout_ms=2000)), 60)
        c.call("POST", "/v1/cluster/accept-loss")
        time.sleep(3)
        self.due, self.kept = due, kept

    def destroy(self):
        c, salt = self.c, r.random()
        c.kill(*c.nodes)
        for path in [it for node in c.nodes for pattern in ("*.log", "*.segment") for it in c.data(node).glob(f"shards/*/{pattern}")]:
            if random.Random(f"{salt}{path.parent.name.rsplit('-', 1)[0]}").random() < 0.3:
                path.unlink()
        if r.random() < 0.4:
            print("with the manifests")
            [shutil.rmtree(c.data(it) / "manifests", ignore_errors=True) for it in c.nodes]


@case
def _():
    with Cluster(int((sys.argv[3:] or [4])[0]), epoch_batches=8) as c:
        for table, (key, option) in TABLES.items():
            c.sql(f"CREATE TABLE {table} (id INT, ts TIMESTAMP{key}) WITH (time_column = 'ts'{option})")
            c.sql(f"CREATE MATERIALIZED VIEW {table}_v WITH (retention = '{r.choice(['forever', '10 years'])}') AS SELECT id, ts, count(*) n FROM {table} GROUP BY 1, 2")
        trial = Trial(c)
        for _ in range(int(sys.argv[2])):
            trial.feed()
            trial.expire()
            (fault := r.choice([trial.forget, trial.destroy]))()
            trial.mend()
            trial.check(fault.__name__)
            if r.random() < 0.5:
                trial.expire()
            [trial.send(*it) for it in trial.sent[-110:]]
            trial.check("sent again")
        trial.expire()
        demand(not c.panics(), c.panics())
