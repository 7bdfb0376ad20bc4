"""A lookup and a cached dashboard cost their gateway at most a quarter more on 333 partitions than on 33, and looks back cause no election.

So many workers are founded in one site, and all but the six voters are retired, which leaves their partitions on those. One of them
takes batches of one row, and a gateway that is no worker is measured. A request's CPU is what its phase takes beyond that with batches alone.
Arguments: [--partitions N...] [--batches N] [--lookups N] [--dashboards N] [--seconds N], with rates a second. Each answer is checked."""
import argparse
import asyncio
import concurrent.futures
import json
import resource
import subprocess
import tempfile
import tomllib

from _load import Load, clock, demand
from lab import BINARY, Cluster, case, until

parser = argparse.ArgumentParser()
parser.add_argument("--partitions", type=int, nargs="+", default=[33, 333])
for name, default in ("batches", 400), ("lookups", 600), ("dashboards", 300), ("seconds", 10):
    parser.add_argument(f"--{name}", type=int, default=default)
args = parser.parse_args()

PRODUCERS, METERS, DISTRICTS, HOURS, FIRST_ID = 1000, 20, 100, 4, 10**13
MEASURED, WRITTEN, HEADER, HOUR = "n9999", "n1", "meter,district,ts,wh\n", "date_trunc('hour', ts)"


def narrow(c):
    """Retires the plain workers."""
    spare = [node for node, it in c.nodes.items() if it["roles"] == ["worker"]]
    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda node: until(lambda: not c.insist("POST", f"/v1/nodes/{node}/retire")["member"], 300), spare))
    c.kill(*spare)
    assert c.healthy()


def add_gateway(c):
    """On the ports of a retired worker, since `cluster up` makes every node a worker."""
    retired, folder = next(it for it in c.nodes.values() if it["roles"] == ["worker"]), c.folder / MEASURED
    settings = tomllib.loads((c.folder / retired["id"] / "node.toml").read_text())
    settings |= {"id": MEASURED, "roles": ["gateway"], "data_dir": str(folder / "data")}
    folder.mkdir()
    (folder / "node.toml").write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))
    with open(folder / "node.log", "w") as log:
        c.nodes[MEASURED] = settings | {"pid": subprocess.Popen([BINARY, "node", "--config", folder / "node.toml"], stdout=log, stderr=log).pid}
    assert c.healthy(node=MEASURED)


class Wide(Load):
    async def put(self, due, producer, seq, rows):
        rows = "".join(f"{FIRST_ID + producer * METERS + meter},d{producer % DISTRICTS},{ts},{wh}\n" for meter, ts, wh in rows)
        reply = await self.insist("write", due, WRITTEN, "PUT", f"/v1/tables/r/batches/p{producer}/{seq}", (HEADER + rows).encode(), "text/csv")
        self.snapshot = json.loads(reply[1])["snapshot"]

    async def report(self, due, _):
        """A reading of nothing, which changes its district's dashboard but none of its sums."""
        producer = self.rng.randrange(PRODUCERS)
        seq = 1 + next(self.seqs[producer])
        await self.put(due, producer, seq, [(0, f"2027-01-01 0{HOURS - 1}:30:00.{seq:06}", 0)])

    async def sums(self, kind, due, where, wh, **fields):
        reply = await self.ask(kind, f"SELECT {HOUR}, sum(wh)::BIGINT FROM r WHERE {where} GROUP BY 1 ORDER BY 1", due, MEASURED, fields, tries=1)
        if reply and [row[1] for row in json.loads(reply[1])["rows"]] != [wh] * HOURS:
            self.wrong.append(where)

    async def lookup(self, due, _, kind="lookup", **fields):
        meter = self.rng.randrange(PRODUCERS * METERS)
        await self.sums(kind, due, f"meter = {FIRST_ID + meter} AND ts >= '2027-01-01'", meter % METERS, **fields)

    async def look_back(self, due, nth):
        await self.lookup(due, nth, "look back", as_of=self.rng.randint(self.filled, self.snapshot))

    async def dashboard(self, due, _):
        where = f"district = 'd{self.rng.randrange(DISTRICTS)}' AND ts >= '2027-01-01'"
        await self.sums("dashboard", due, where, PRODUCERS // DISTRICTS * sum(range(METERS)))

    async def cores(self, name, per_second=0, request=None):
        """Those of the measured gateway and of all nodes, after as long a time to warm up."""
        schedule = per_second and self.every(per_second, request)
        await asyncio.sleep(args.seconds / 2)
        start, before = clock(), self.usage()
        await asyncio.sleep(args.seconds)
        self.phases[name], after = {"start": start, "seconds": clock() - start}, self.usage()
        schedule and schedule.cancel()
        used = {node: (it[0] - before[node][0]) / self.phases[name]["seconds"] for node, it in after.items()}
        return used[MEASURED], sum(used.values())

    async def measure(self):
        self.gateways, self.schedules, self.wrong = [WRITTEN, MEASURED], [], []
        self.c.sql("CREATE TABLE r (meter BIGINT, district TEXT, ts TIMESTAMP, wh BIGINT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', cluster_by = 'district')")
        self.c.sql(f"CREATE MATERIALIZED VIEW hours AS SELECT district, {HOUR} AS hour, sum(wh) FROM r GROUP BY 1, 2")
        history = [(meter, f"2027-01-01 0{hour}:00:00", meter) for meter in range(METERS) for hour in range(HOURS)]
        for first in range(0, PRODUCERS, 50):
            await asyncio.gather(*(self.put(clock(), producer, 0, history) for producer in range(first, first + 50)))
        self.filled = self.c.sql("SELECT count(*) FROM r")["snapshot"]
        homes = {json.loads(it)["partition"] for it in self.c.insist("GET", "/v1/tables/r/batches").splitlines()}
        writing, elections, costs = self.every(args.batches, self.report), self.elections(), {}
        besides = await self.cores("batches")
        print(f"{len(homes)} partitions have rows; batches alone take {besides[0]:.2f} cores of the gateway, and {besides[1]:.2f} in all")
        for kind, rate, request in ("lookup", args.lookups, self.lookup), ("dashboard", args.dashboards, self.dashboard), ("look back", args.lookups // 6, self.look_back):
            costs[kind], in_all = (1000 * (used - base) / rate for used, base in zip(await self.cores(kind, rate, request), besides))
            failed = sum(it.failed for it in self.during(kind, [kind]))
            print(f"  {kind}: {costs[kind]:.2f} ms of CPU at its gateway, {in_all:.2f} in all; p50 {self.ms(50, kind, [kind]):.0f} ms, p99 {self.ms(99, kind, [kind]):.0f}; {failed} failed")
        writing.cancel()
        await asyncio.gather(*self.tasks)
        demand(not self.wrong, f"wrong answers: {self.wrong[:3]}")
        return costs | {"elections": self.elections() - elections}


@case
def _():
    tempfile.tempdir, results = "/dev/shm", []
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    for partitions in args.partitions:
        with Cluster(partitions, "--sites", "1") as c:
            narrow(c)
            add_gateway(c)
            results.append(asyncio.run(Wide(c, 1).measure()))
    demand(not any(it["elections"] for it in results), f"there were elections: {results}")
    for kind in "lookup", "dashboard":
        growth = results[-1][kind] / results[0][kind]
        demand(growth <= 1.25, f"a {kind} costs its gateway {growth:.2f} times as much on the most partitions as on the fewest")
