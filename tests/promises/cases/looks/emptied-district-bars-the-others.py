"""P20, P32: a retraction that takes a district's last row bars no look back at another, though no node keeps the district's name.

CONTROL=1 leaves it a row.
"""
from _looks import CONTROL, await_erasures

from lab import Cluster, case, demand

GONE = "Zzyzx-Springs"


@case
def _():
    with Cluster(3, erase_within_ms=6000) as c:
        c.sql("CREATE TABLE t (district TEXT, ts TIMESTAMP) WITH (time_column = 'ts', cluster_by = 'district')")
        for seq, districts in enumerate([["north", "south", *[GONE] * CONTROL], ["south", GONE]]):
            snapshot = c.save("t", "p", seq, "district,ts\n" + "".join(f"{it},2026-01-05\n" for it in districts))["snapshot"]
        c.insist("DELETE", "/v1/tables/t/batches/p/1")
        await_erasures(c)
        traces = [path for node in c.nodes for path in c.data(node).rglob("*") if path.is_file() and GONE.encode() in path.read_bytes()]
        demand(CONTROL or not traces, f"the erased district is still in {traces}")
        c.save("t", "p", 2, f"district,ts\n{GONE},2026-01-05\n")
        north, *others = (c.ask(f"SELECT count(*) FROM t WHERE district = '{it}'", as_of=snapshot) for it in ("north", "south", GONE))
        demand(north[1].get("rows") == [[1]], f"the district that has lost no row gets {north}")
        demand([status for status, _ in others] == [410, 410], f"those that have lost one get {others}")
