"""P28, P29, P32, P65: a `DELETE` takes the same rows at every replica while 0.6 runs beside this release, and is erased.

Its `WHERE` has a product of stored sums, which 0.6 rounds and this release compares exactly.
EARLIER names the binary of f9352a16. CONTROL=1 upgrades all nodes before the `DELETE`.
"""
# Nightly: it waits for an erasure.
from _releases import CONTROL, EARLIER, THIS, upgrade, use
from lab import Cluster, case, demand, until


@case
def _():
    use(EARLIER)
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE s (n INT, x DECIMAL(12,3))")
        c.sql("INSERT INTO s VALUES (1, 0), (2, 2)")
        c.sql("CREATE TABLE t AS SELECT n, sum(x) AS a, sum(x) AS b FROM s GROUP BY 1")
        c.sql("INSERT INTO t VALUES (3, 0.0000001, 0.0000001)")
        assert c.healthy()
        use(THIS)
        for node in c.nodes if CONTROL else ["n0"]:
            c.kill(node)
            c.start(node)
            assert c.healthy()
        deleted = c.sql("DELETE FROM t WHERE a * b = 0")["rows_affected"]

        def is_erased():
            return c.ask("SELECT bool_and(done) FROM system.erasures")[1].get("rows") == [[True]]

        until(is_erased, 8)
        upgrade(c)
        erased = until(is_erased, 10)
        left = {node: [n for n, in c.rows("SELECT n FROM t ORDER BY 1", node, cache=False)] for node in c.nodes}
        demand(erased and all(len(rows) == 3 - deleted for rows in left.values()),
               f"the DELETE counted {deleted} of 3 rows. After finalize the nodes have {left}, and the problems are {c.state()['problems']}")
