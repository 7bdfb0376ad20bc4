"""A real cluster, which stops when this process does."""

import atexit, fcntl, functools, json, os, random, subprocess, tempfile, urllib.request

BINARY = os.environ["TALLYFOLD"]
TABLE = """CREATE TABLE readings (meter_id BIGINT NOT NULL, district TEXT NOT NULL, feeder INT,
  ts TIMESTAMP NOT NULL, kwh DECIMAL(12,3), voltage DOUBLE PRECISION, day DATE, ok BOOLEAN)
  WITH (time_column = 'ts')"""
VIEW = """CREATE MATERIALIZED VIEW district_hours AS
  SELECT district, date_trunc('hour', ts) AS hour, sum(kwh) FROM readings GROUP BY 1, 2"""
# Tools ask the catalog about keys, which has any only while such a table exists.
KEYED = "CREATE TABLE versioned (meter INT, ts TIMESTAMP, PRIMARY KEY (ts, meter))"
ROWS = """meter_id,district,feeder,ts,kwh,voltage,day,ok
1,north,1,2026-01-01 00:10:00,1.500,230.5,2026-01-01,true
2,north,,2026-01-01 00:20:00.25,2.250,229.5,2026-01-01,false
3,o'hare,2,2026-01-01 02:00:00,-0.001,,1999-12-31,
"""


class Cluster:
    def __init__(self, nodes=3, *options):
        self.folder = tempfile.TemporaryDirectory()
        self.dir, tether = self.folder.name + "/cluster", self.folder.name + "/tether"
        self.tether = open(tether, "w")
        fcntl.flock(self.tether, fcntl.LOCK_EX)
        atexit.register(self.stop)
        for _ in range(10):
            port = os.environ.get("BASE_PORT") or 20000
            up = self.command("up", *options, f"--nodes={nodes}", f"--set=tether={tether}",
                              f"--base-port={int(port) + random.randrange(900)}")
            if "is not free" not in up.stderr:
                break
        assert up.returncode == 0, up.stderr
        with open(self.dir + "/cluster.json") as plan:
            self.nodes = json.load(plan)["nodes"]
        self.url = f"postgresql://analyst@{self.nodes[0]['pg']}/tallyfold"

    def command(self, *words):
        return subprocess.run([BINARY, "cluster", *words, "--dir", self.dir], capture_output=True, text=True)

    def stop(self):
        self.command("down"), self.tether.close(), self.folder.cleanup()

    def call(self, method, path, body, headers):
        url = f"http://{self.nodes[0]['http']}{path}"
        with urllib.request.urlopen(urllib.request.Request(url, body.encode(), headers, method=method)) as reply:
            return reply.headers, reply.read()

    def ask(self, sql, accept="application/json"):
        return self.call("POST", "/v1/query", json.dumps({"sql": sql}), {"Accept": accept})

    def put(self, table, batch, csv):
        reply = self.call("PUT", f"/v1/tables/{table}/batches/{batch}", csv, {"Content-Type": "text/csv"})
        return json.loads(reply[1])["snapshot"]


@functools.cache
def shared():
    cluster = Cluster()
    cluster.ask(TABLE), cluster.ask(VIEW), cluster.ask(KEYED)
    cluster.put("readings", "p/1", ROWS)
    return cluster
