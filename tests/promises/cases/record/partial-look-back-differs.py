"""P8, P20, P27: a partial look back has the rows that its covered parts give, even if they are fetched after an expiry.

That is how the differential fuzzer recomputes one. CONTROL=1 lets no row expire.
"""
# Nightly: it takes longer than a few seconds.
from _common import CONTROL, at, listing, partial, replicas
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(9) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, n INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', retention = '30 seconds')")
        for meter in range(6):
            c.save("t", f"p{meter}", 0, f"meter,ts,n\n{meter},{at(900)},0\n")
        rows = "".join(f"{meter},{at(800 if CONTROL else 0)},1\n{meter},{at(1000)},1\n" for meter in range(6))
        then = c.save("t", "all", 0, "meter,ts,n\n" + rows)["snapshot"]
        dark, *lit = listing(c, "t")[-1]["parts"]
        nodes, gateway = replicas(c, dark["partition"])
        c.kill(*nodes)
        count = "SELECT count(*) FROM t WHERE n = 1"
        [[answered]] = partial(c, count, gateway, as_of=then)["rows"]
        demand(answered == 12 - dark["rows"], f"the look back counts {answered} rows, and lacks {dark['rows']} of 12")
        assert CONTROL or until(lambda: partial(c, count, gateway)["rows"] != [[answered]], 90), "nothing expired"
        fetched = 0
        for part in lit:
            connection = c.connection(gateway, 35)
            connection.request("GET", f"/v1/tables/t/batches/all/0?snapshot={then}&part={part['partition']}", headers={"Accept": "text/csv"})
            reply = connection.getresponse()
            if reply.status == 410 and not CONTROL:
                return
            assert reply.status == 200, reply.read()
            fetched += len(reply.read().splitlines()) - 1
        demand(fetched == answered, f"the look back rightly counts {answered} rows, and its parts give {fetched}")
