"""P20: once a retracted batch is erased, a look back at another district of its partition is answered."""
from _pairs import await_erasures

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, erase_within_ms=6000) as c:
        c.sql("CREATE TABLE t (district TEXT, ts TIMESTAMP) WITH (time_column = 'ts', cluster_by = 'district')")
        for seq, district in enumerate(["south", "north", "north", "south"]):
            snapshot = c.save("t", "p", seq, f"district,ts\n{district},2026-01-05\n")["snapshot"]
        c.insist("DELETE", "/v1/tables/t/batches/p/1")
        await_erasures(c)
        south, north = (c.ask(f"SELECT count(*) FROM t WHERE district = '{it}'", as_of=snapshot) for it in ("south", "north"))
        demand(north[0] == 410, f"the district that has lost a row gets {north}")
        demand(south[1].get("rows") == [[2]], f"the district that has lost none gets {south}")
