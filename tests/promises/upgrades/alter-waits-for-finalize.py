"""P6, P40: a column can be added with a default while a cluster is being upgraded. CONTROL=1 finalizes first."""
from _releases import CONTROL, EARLIER, THIS, upgrade, use
from lab import Cluster, case, demand


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t AS SELECT 1 AS n")
        c.kill("n0")
        use(THIS)
        c.start("n0")
        assert c.healthy()
        if CONTROL:
            upgrade(c)
        status, reply = c.ask("ALTER TABLE t ADD wh INT DEFAULT 7")
        demand(status == 200, f"it gets {status} {reply}")
        demand(c.rows("SELECT wh FROM t") == [[7]], "the older row lacks the default")
