"""P9, P33, P65: the last release has lengthened a keyed table's retention. No batch is confirmed without its late row before
`finalize`. Afterwards a new file's year counts whole, also after a restart, and the expired batch stays out.
CONTROL=1 lets no row expire."""
import datetime
import subprocess

from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand, until


def rows(meter, *days_ago):
    return "meter,ts\n" + "".join(f"{meter},{datetime.date.today() - datetime.timedelta(days)}\n" for days in days_ago)


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        def put(name, batch):
            return c.call("PUT", f"/v1/tables/t/batches/{name}", batch, content_type="text/csv")

        def count(meter):
            return c.rows(f"SELECT count(*) FROM t WHERE meter = {meter}")[0][0]

        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.save("t", "p", 1, rows(1, 40))
        if not CONTROL:
            c.sql("ALTER TABLE t SET (retention = '35 days')")
            assert until(lambda: count(1) == 0, 60), "nothing expired"
        c.sql("ALTER TABLE t SET (retention = 'forever')")
        c.kill("n0")
        use(THIS)
        c.start("n0")
        assert c.healthy()
        status, reply = put("q/1", rows(2, 50, 1))
        demand(count(2) == (2 if status == 200 else 0), f"before finalize, {count(2)} of 2 rows count after {status} {reply}")
        c.insist("POST", "/v1/cluster/finalize", {})
        c.save("t", "q", 1, rows(2, 50, 1))
        for days in range(200), range(365):
            (file := c.folder / "year.csv").write_text(rows(3, *days))
            subprocess.run([THIS, "load", "t", file, "--url", c.nodes["n0"]["http"]])
            c.kill("n0")
            c.start("n0")
            assert c.healthy()
        put("p/1", rows(1, 40))
        counts = [count(meter) for meter in (1, 2, 3)]
        demand(counts == [int(CONTROL), 2, 365], f"the three meters have {counts} rows")
