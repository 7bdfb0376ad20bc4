"""P52, P54, P65, D68: the folders of any earlier release, and its backup if it makes one, open whole in this one.

EARLIER names that release, and BETWEEN any that the folders pass through. Each writes all that it knows how to. Its rows, views, listings,
fetches, tokens, offsets and replays must then be the same after the upgrade, `finalize`, a lost disk and a restart, and after a restore
of its backup, as it was and with a new backup laid over it. The table `plain` is also held against what was sent.
NODES, SEED and STOP=clean vary the run. CONTROL=1 has this release write everything.
"""
import json
import os
import random
import shutil
import subprocess
import time

from _releases import CONTROL, EARLIER, THIS, last_words, try_start
from lab import Cluster, case, demand, until

NODES, RANDOM = int(os.environ.get("NODES", "4")), random.Random(int(os.environ.get("SEED", "1")))
COLUMNS = "meter BIGINT NOT NULL, district TEXT, ts TIMESTAMP NOT NULL, kwh DECIMAL(12,3), volts DOUBLE PRECISION, day DATE, ok BOOLEAN, n INT"
OPTIONS = "time_column = 'ts', cluster_by = 'district'"
NOW = int(time.time()) // 3600 * 3600


def tool(c, binary, verb, *args):
    done = subprocess.run([binary, *verb.split(), "--url", f"http://{c.nodes['n0']['http']}", *map(str, args)], capture_output=True, text=True, timeout=400)
    demand(done.returncode == 0, f"{verb}: {' '.join(done.stderr.split())}")


def knows(binary, verb):
    return subprocess.run([binary, *verb.split(), "--help"], capture_output=True).returncode == 0


def csv_of(rows, header="meter,district,ts,kwh,volts,day,ok,n"):
    def line():
        meter, ts = RANDOM.randrange(40 + rows), time.gmtime(NOW - 3600 * RANDOM.randrange(48))
        district = ["north", "süd", '"a,b"', '""', ""][meter % 5]
        volts = RANDOM.choice([repr(RANDOM.gauss(230, 3))] * 5 + [""])
        return (f"{meter},{district},{time.strftime('%F %T', ts)},{RANDOM.randrange(-99, 99999) / 1000},{volts},"
                f"{time.strftime('%F', ts)},{RANDOM.choice(['true', 'false', ''])},{RANDOM.randrange(9)}\n")
    return header + "\n" + "".join(line() for _ in range(rows))


class History:
    def __init__(self):
        self.sent, self.relations, self.dropped, self.looks = [], [], [], []

    def feed(self, c, table, batches, rows=30, **header):
        for _ in range(batches):
            producer, seq, csv = f"p{RANDOM.randrange(6)}", len(self.sent), csv_of(rows, **header)
            snapshot = c.save(table, producer, seq, csv)["snapshot"]
            self.sent.append([table, f"{producer}/{seq}", csv])
        return snapshot

    def write(self, c, tag):
        """Tables whose names end with the tag, by all the means of the running release."""
        def make(name, options="", key=""):
            c.sql(f"CREATE TABLE {name}{tag} ({COLUMNS}{key}) WITH ({OPTIONS}{options})")
            self.relations.append(name + tag)
            self.feed(c, name + tag, 24)
            return name + tag

        def view(kind, name, rest):
            c.sql(f"CREATE {kind} {name}{tag} {rest}")
            self.relations.append(name + tag)

        def remove(table, nth):
            gone, replaced = [batch for name, batch, _ in self.sent if name == table][2 * nth:2 * nth + 2]
            c.insist("DELETE", f"/v1/tables/{table}/batches/{gone}")
            self.sent.append([table, f"mended/{nth}?replaces={replaced}", csv_of(5)])
            c.insist("PUT", f"/v1/tables/{table}/batches/{self.sent[-1][1]}", self.sent[-1][2], content_type="text/csv")
            c.sql(f"DELETE FROM {table} WHERE meter IN ({nth}, {nth + 10})")

        c.insist("POST", "/v1/tokens", {"name": f"reader{tag}", "rights": ["read"]})
        c.sql(f"CREATE TABLE brief{tag} (ts TIMESTAMP) WITH (time_column = 'ts', retention = '15 seconds')")
        for seq, ahead in enumerate([0, 20_000]):
            self.sent.append([f"brief{tag}", f"p/{seq}", time.strftime("ts\n%F %T\n", time.gmtime(time.time() + ahead))])
            c.save(f"brief{tag}", "p", seq, self.sent[-1][2])
        self.relations.append(f"brief{tag}")
        plain = make("plain")
        make("scattered", ", placement = 'scattered'")
        make("retained", ", retention = '35 days'")
        view("MATERIALIZED VIEW", "hours", f"AS SELECT district, date_trunc('hour', ts) AS hour, count(*) AS n, sum(kwh) AS kwh FROM {plain} GROUP BY 1, 2")
        self.looks += [(plain, self.feed(c, plain, 6, 40_000)), (plain, self.feed(c, plain, int(os.environ.get("BATCHES", "200")), 3))]
        if knows(c.binary, "backup"):
            removing = [make("removed")]
            if knows(c.binary, "cluster finalize"):
                removing += [make("keyed", key=", PRIMARY KEY (meter, ts)"), make("states", ", version_column = 'n'", ", PRIMARY KEY (meter)")]
                c.sql(f"CREATE SCHEMA s{tag}")
                c.sql(f"UPDATE {(updated := make(f's{tag}.updated'))} SET kwh = kwh + 1 WHERE meter < 9")
                for change in ["ALTER n TYPE BIGINT", "ADD state TEXT DEFAULT 'open'", "DROP volts", "ADD CHECK (n >= 0)"]:
                    c.sql(f"ALTER TABLE {updated} {change}")
                short = make("short", ", retention = '35 days', expiry = 'row'")
                view("MATERIALIZED VIEW", "lasting", f"WITH (retention = '10 years') AS SELECT district, ts, sum(kwh) AS kwh FROM {short} GROUP BY 1, 2")
                c.sql(f"INSERT INTO {short} SELECT meter, district, ts - interval '20 days', kwh FROM {short}")
                c.sql(f"ALTER TABLE {short} SET (retention = '10 days')")
                assert until(lambda: c.rows(f"SELECT count(*) FROM {short}") == [[720]], 60)
            for table in removing:
                remove(table, 0)
            until(lambda: all(done for done, in c.rows("SELECT done FROM system.erasures")), 40)
            altered = make("altered")
            c.sql(f"ALTER TABLE {altered} ADD COLUMN note TEXT")
            c.sql(f"ALTER TABLE {altered} RENAME COLUMN kwh TO energy")
            self.feed(c, altered, 5, header="meter,district,ts,energy,volts,day,ok,note")
            c.sql(f"INSERT INTO {altered} (meter, ts, volts) VALUES (1, '1970-01-01', 'NaN'), (2, '9999-12-31', '-Infinity')")
            c.insist("PUT", f"/v1/tables/{altered}/batches/tail/120?from_offset=0", "meter,ts\n4,2026-01-01\n", content_type="text/csv")
            view("VIEW", "northern", f"AS SELECT meter, energy FROM {altered} WHERE district = 'north'")
            c.sql(f"TRUNCATE {(truncated := make('truncated'))}")
            self.feed(c, truncated, 2)
            c.sql(f"CREATE TABLE dropped{tag} (n INT)")
            c.save(f"dropped{tag}", "p", 1, "n\n7\n")
            c.sql(f"DROP TABLE dropped{tag}")
            self.dropped.append(f"dropped{tag}")
            for table in removing:  # These still await their erasure.
                remove(table, 1)
        assert until(lambda: c.rows(f"SELECT count(*) FROM brief{tag}") == [[1]], 120), (c.rows(f"SELECT count(*) FROM brief{tag}"), c.state())
        self.feed(c, plain, 5)

    def lengthen(self, c):
        """An expired batch's replay must stay refused after this."""
        for name in self.relations:
            if name.startswith("brief"):
                c.sql(f"ALTER TABLE {name} SET (retention = '35 days')")

    def seen(self, c):
        """What a restore must keep, and what only the folders must."""
        def lines(path):
            body = c.insist("GET", path)
            return [body] if isinstance(body, dict) else [json.loads(line) for line in body.splitlines()]

        def rows(sql, **options):
            answer = c.insist("POST", "/v1/query", {"sql": sql} | options)
            demand(answer["complete"] and not answer.get("given_up"), f"{sql} is not whole")
            return sorted(map(repr, answer["rows"]))

        kept, own = {}, {"the tokens": [(it["name"], it["rights"]) for it in c.insist("GET", "/v1/tokens")["tokens"]]}
        for name in self.relations:
            kept[f"the rows of {name}"] = rows(f"SELECT * FROM {name} {'WHERE meter < 900' * name.startswith('plain')} LIMIT 9999")
            if name.startswith("plain"):
                sent = [(int(line.split(",")[0]), int(line[-1])) for table, _, csv in self.sent if table == name for line in csv.splitlines()[1:]]
                demand(rows(f"SELECT count(*), sum((meter % 1000 * n)::int) FROM {name}") == [repr([len(sent), sum(m % 1000 * n for m, n in sent)])], f"{name} is not what was sent")
                kept[f"the sums of {name}"] = rows(f"SELECT district, day, ok, sum(kwh), sum(volts), max(ts), count(DISTINCT meter) FROM {name} GROUP BY 1, 2, 3")
        for table in sorted({table for table, _, _ in self.sent}):
            listing = [it for it in lines(f"/v1/tables/{table}/batches") if "producer" in it]
            own[f"the listing of {table}"] = sorted((it["producer"], it["seq"], it["snapshot"]) for it in listing)
            status, body = c.call("GET", f"/v1/tables/{table}/offsets?producer=tail")
            kept[f"the offsets of {table}"] = [it["offset"] for it in body["offsets"] if it["offset"]] if status == 200 else []
        for table, batch, csv in self.sent[::1 + len(self.sent) // 2000]:
            status, reply = c.call("PUT", f"/v1/tables/{table}/batches/{batch}", csv, content_type="text/csv")
            kept[f"the replay of {table} {batch}"], own[f"the snapshot of {table} {batch}"] = [status, reply.get("duplicate")], [reply.get("snapshot")]
            if "updated" not in table:  # Earlier fetches had the dropped columns.
                kept[f"the fetch of {table} {batch}"] = fetch(c, table, batch.split("?")[0])
        for table, snapshot in self.looks:
            own[f"{table} as of {snapshot}"] = rows(f"SELECT count(*), sum(kwh) FROM {table}", as_of=snapshot)
        return kept, own


def fetch(c, table, batch):
    import pyarrow.ipc
    connection = c.connection("n0", 35)
    connection.request("GET", f"/v1/tables/{table}/batches/{batch}")
    reply = connection.getresponse()
    return pyarrow.ipc.open_stream(reply.read()).read_all().slice(0, 99).to_pylist() if reply.status == 200 else [reply.status]


def compare(when, before, after):
    for then, now in zip(before, after, strict=False):
        wrong = [what for what in then if repr(then[what]) != repr(now[what])]
        for what in wrong[:5]:
            print(what, "lost", [it for it in then[what] if it not in now[what]][:2], "and gained", [it for it in now[what] if it not in then[what]][:2])
        demand(not wrong, f"{when}, {len(wrong)} things differ, such as {wrong[:3]}")
    print(f"{when}: {sum(map(len, before))} things are the same")


def restart(c, binary):
    if os.environ.get("STOP") == "clean":
        c.cli("down")
    c.kill(*c.nodes)
    c.binary = binary
    try:
        c.cli("up")
    except RuntimeError as slow:
        print(slow)
    demand(c.healthy(180), f"it is not healthy: {last_words(c) or c.call('GET', '/v1/cluster')}")


@case
def _():
    releases = [THIS] if CONTROL else [EARLIER, *map(os.path.realpath, os.environ.get("BETWEEN", "").split())]
    history, settings = History(), {"epoch_batches": 16, "erase_within_ms": 30_000} if knows(releases[0], "backup") else {}
    with Cluster(NODES, binary=releases[0], **settings) as c:
        old, new = c.folder / "old", c.folder / "new"
        for nth, release in enumerate(releases):
            if nth:
                restart(c, release)
                if knows(release, "cluster set-time"):  # The changelog asks for it, or rows expire late.
                    tool(c, release, "cluster set-time")
            history.write(c, f"_{nth}")
            if knows(release, "backup"):
                tool(c, release, "backup", "--to", old)
        before = history.seen(c)
        if old.exists():
            print("its backup has format", json.loads((old / "manifest.json").read_text())["format"])
            shutil.copytree(old, new)

        restart(c, THIS)
        compare("after the upgrade", before, history.seen(c))
        tool(c, THIS, "cluster finalize")
        history.lengthen(c)
        if NODES >= 3:
            c.kill("n1")
            c.wipe("n1")
            try_start(c, "n1")
            demand(c.healthy(180), "an empty disk is not filled again")
        restart(c, THIS)
        compare("after finalize and a restart", before, history.seen(c))
        tool(c, THIS, "verify", "SELECT district, sum(kwh), var_samp(volts) FROM plain_0 GROUP BY 1")
        tool(c, THIS, "backup", "--to", new)
        for table in history.dropped:
            c.sql(f"UNDROP TABLE {table}")
            demand(c.rows(f"SELECT n FROM {table}") == [[7]], f"{table} came back without its row")
        demand(not c.save("plain_0", "later", 1, csv_of(3))["duplicate"] and not c.panics(), f"it takes no new batch, or panics: {c.panics()}")
        c.kill(*c.nodes)

        history.looks = []  # Snapshots are numbered anew.
        for backup in [it for it in (old, new) if it.exists()]:
            with Cluster(3, binary=THIS) as fresh:
                tool(fresh, THIS, "restore", "--from", backup)
                history.lengthen(fresh)
                compare(f"after a restore of the {backup.name} backup", before[:1], history.seen(fresh))
