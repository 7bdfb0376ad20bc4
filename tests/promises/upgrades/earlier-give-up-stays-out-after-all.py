"""P61, P54, P65: the rows whose successors 0.5 gave up stay out of views, and after new rows, an emptied disk, an erasure
and a restore. EARLIER names the binary of bb7305f1."""
import shutil

from cases.backups._backups import must
from cases.replicas._replicas import answer, give_up, remove
from lab import Cluster, case, demand, until
from upgrades._releases import EARLIER, upgrade, use


def check(c, rows, when):
    for node in c.nodes:
        for sql, right in [("SELECT * FROM t ORDER BY 1", rows), ("SELECT count(*) FROM t", [[len(rows)]]),
                           ("SELECT * FROM t WHERE meter = 3", []), ("SELECT n FROM v", [[len(rows)]])]:
            found = c.rows(sql, node)
            demand(found == right, f"{when}, {node} answers {sql} with {found}")


@case
def _():
    use(EARLIER)
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT NOT NULL)")
        for meter in range(4):
            c.save("t", "p", meter, f"meter,kwh\n{meter},10\n")
        assert c.healthy()
        c.cli("down")
        for node in c.nodes:
            shutil.copytree(c.data(node) / "shards", c.folder / f"{node}.old")
        c.cli("up")
        c.sql("ALTER TABLE t ALTER kwh TYPE BIGINT")
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "shards")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "shards")
        c.start(*c.nodes)
        assert give_up(c, "t")
        c.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t")
        assert len(answer(c, "SELECT * FROM t")[1]["rows"]) == 4 and c.rows("SELECT n FROM v") == [[4]]
        upgrade(c)
        check(c, [], "after the upgrade")
        c.save("t", "again", 0, "meter,kwh\n0,11\n1,11\n")
        c.sql("INSERT INTO t VALUES (2, 12)")
        check(c, [[0, 11], [1, 11], [2, 12]], "after new rows")
        c.kill("n1")
        remove(c, "n1", "shards")
        c.start("n1")
        assert c.healthy()
        c.sql("DELETE FROM t WHERE meter = 0")
        c.insist("DELETE", "/v1/tables/t/batches/again/0")
        demand(until(lambda: c.rows("SELECT bool_and(done) FROM system.erasures") == [[True]], 45), "the erasure does not end")
        check(c, [[2, 12]], "after the erasure")
        for flags in [[], ["--current-rows"]]:
            must(c, "backup", "--to", c.folder / f"backup{len(flags)}", *flags)
            with Cluster(1) as spare:
                must(spare, "restore", "--from", c.folder / f"backup{len(flags)}")
                check(spare, [[2, 12]], f"after a restore of {flags}")
