"""P43, P44: a voter that has been away catches up, however many tables and `cluster_by` values the ledger has taken.

720 tables get 1,024 values of 128 bytes each, which is about what two tables would have on 333 partitions, and views take
60 MB. A clear refusal of a table, view or batch will do too. CONTROL=1 has a tenth of those tables.
"""
# Nightly: it takes three minutes, and 2 GB of disk.
import concurrent.futures

from lab import Cluster, case, demand, until
from _transfers import CONTROL, bytes_in, leader

TABLES = 72 if CONTROL else 720


@case
def _():
    with Cluster(3, memory_bytes=4 << 30) as c:
        first = leader(c)
        away = max(set(c.nodes) - {first})
        c.kill(away)

        def fill(table):
            if c.ask(f"CREATE TABLE IF NOT EXISTS t{table} (site TEXT) WITH (cluster_by = 'site')", first)[0] == 200:
                for seq in range(64):
                    csv = "site\n" + "".join(f"{seq * 16 + nth:0128}\n" for nth in range(16))
                    if not until(lambda: (status := c.call("PUT", f"/v1/tables/t{table}/batches/p/{seq}", csv, node=first, content_type="text/csv")[0]) in (200, 413) and status, 30) == 200:
                        return

        with concurrent.futures.ThreadPoolExecutor(96) as pool:
            list(pool.map(fill, range(TABLES)))
        for view in range(15):
            c.ask(f"CREATE VIEW v{view} AS SELECT '{'x' * 4_000_000}' AS s", first)
        leaders = lambda: c.log(first).count("the ledger has a leader")
        before = leaders()
        c.start(away)
        has_answered = until(lambda: c.ask("SELECT count(*) FROM t0", away, timeout_ms=3000)[0] == 200, 45)
        megabytes = bytes_in(c, first, "ledger/*/head") >> 20
        demand(has_answered, f"the checkpoint has {megabytes} MiB; after 45 s {away} answers nothing, and there have been {leaders() - before} new leaders")
