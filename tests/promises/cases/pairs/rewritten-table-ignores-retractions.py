"""P28, P30, P40: after an ALTER TABLE that gives a column a new type or adds one with a default, a retraction or a replacement of an earlier batch still takes its rows,
unless it or the ALTER is refused."""
import itertools

from lab import Cluster, case, demand

CHANGES = ("ALTER wh TYPE BIGINT", "ADD source TEXT DEFAULT 'meter'")


@case
def _():
    with Cluster(3) as c:
        wrong = []
        for nth, (change, key) in enumerate(itertools.product(CHANGES, ("", "PRIMARY KEY"))):
            c.sql(f"CREATE TABLE t{nth} (meter INT {key}, wh INT)")
            c.save(f"t{nth}", "p", 1, "meter,wh\n1,1\n")
            c.save(f"t{nth}", "p", 2, "meter,wh\n2,20\n")
            c.ask(f"ALTER TABLE t{nth} {change}")
            is_retracted = c.call("DELETE", f"/v1/tables/t{nth}/batches/p/1")[0] == 200
            is_replaced = c.call("PUT", f"/v1/tables/t{nth}/batches/p/3?replaces=p/2", "meter,wh\n3,300\n", content_type="text/csv")[0] == 200
            due, (got,) = (not is_retracted) + (300 if is_replaced else 20), c.rows(f"SELECT sum(wh)::INT FROM t{nth}")[0]
            wrong += [f"{got} for {due} after {change} {key}"] * (got != due)
        demand(not wrong, f"removed batches still count in {len(wrong)} of 4 tables: {wrong[:1]}")
