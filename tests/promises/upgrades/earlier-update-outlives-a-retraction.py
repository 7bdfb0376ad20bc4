"""P28: a batch that an earlier release has updated loses all its rows when it is retracted, or that is refused.

EARLIER names the binary of 02dc40cf. CONTROL=1 updates nothing.
"""
from _releases import CONTROL, EARLIER, THIS, use

from lab import Cluster, case, demand, until

UPDATES = ["UPDATE {} SET wh = 2 WHERE meter = 1", "UPDATE {} SET wh = 2", "ALTER TABLE {} ALTER wh TYPE BIGINT"]
HARMLESS = ["DELETE FROM {} WHERE meter = 1", "TRUNCATE {}"]


@case
def _():
    use(EARLIER)
    with Cluster(1, erase_within_ms=30_000) as c:
        tables = {f"t{nth}": change for nth, change in enumerate(HARMLESS + UPDATES * (not CONTROL))}
        for table in tables:
            c.sql(f"CREATE TABLE {table} (seq INT, meter INT, wh INT)")
            for seq in 1, 2, 3:
                c.save(table, "p", seq, "seq,meter,wh\n" + "".join(f"{seq},{meter},1\n" for meter in range(3000)))
        whole = c.sql("SELECT count(*) FROM t0")["snapshot"]
        for table, change in reversed(tables.items()):
            c.sql(change.format(table))

        def check(seq, when):
            for table, change in tables.items():
                status, reply = c.call("DELETE", f"/v1/tables/{table}/batches/p/{seq}")
                left = c.rows(f"SELECT count(*) FROM {table} WHERE seq = {seq}")[0][0]
                is_sound = (status, left) == (200, 0) or status == 409 and change in UPDATES
                demand(is_sound, f"{when}, after {change.format(table)}: {status} {reply}, and {left} rows count")

        c.kill("n0")
        use(THIS)
        c.start("n0")
        c.healthy(30)
        check(1, "before finalize")
        assert until(lambda: c.call("POST", "/v1/cluster/finalize")[0] == 200, 30)
        check(2, "after finalize")
        assert until(lambda: c.ask("SELECT sum(wh) FROM t0", as_of=whole)[0] == 410, 90)
        check(3, "after the erasure")
