"""P28: a batch whose rows an ALTER TABLE has rewritten loses them all when it is retracted or replaced, also after a restore."""
import itertools

from _tools import tool
from lab import Cluster, case, demand

CHANGES = ("ALTER wh TYPE BIGINT", "ALTER wh TYPE INT USING abs(wh)", "ADD source TEXT DEFAULT 'meter'")


@case
def _():
    with Cluster(1) as c:
        tables = list(enumerate(itertools.product(CHANGES, ("", "PRIMARY KEY"))))
        for nth, (change, key) in tables:
            c.sql(f"CREATE TABLE t{nth} (meter INT {key}, wh INT)")
            c.save(f"t{nth}", "p", 1, "meter,wh\n1,1\n")
            for seq in (4, 5, 6):
                c.save(f"t{nth}", "p", seq, f"meter,wh\n{seq},{10 ** seq}\n")
            c.sql(f"ALTER TABLE t{nth} {change}")
            c.save(f"t{nth}", "p", 2, "meter,wh\n2,20\n")
            c.save(f"t{nth}", "p", 3, "meter,wh\n3,300\n")
            c.sql(f"ALTER TABLE t{nth} ADD note TEXT")

        def check(retracted, replaced, later, total):
            for nth, (change, key) in tables:
                batches = f"/v1/tables/t{nth}/batches/p"
                seen = [c.call("DELETE", f"{batches}/{retracted}")[0],
                        c.call("PUT", f"{batches}/1{replaced}?replaces=p/{replaced}", f"meter,wh\n1{replaced},9\n", content_type="text/csv")[0],
                        c.call("DELETE", f"{batches}/{later}")[0], c.rows(f"SELECT sum(wh)::INT FROM t{nth}")[0][0]]
                demand(seen == [200, 200, 200, total], f"{seen} after {change} {key}")

        check(1, 4, 2, 1_100_309)
        demand(tool(c, "backup", "--to", c.folder / "copy")[0] == 0, "the backup failed")
        c.sql("DROP TABLE " + ", ".join(f"t{nth}" for nth, _ in tables))
        demand(tool(c, "restore", "--from", c.folder / "copy")[0] == 0, "the restore failed")
        check(5, 6, 3, 18)
