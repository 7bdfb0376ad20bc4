"""P40, P49, D89: a given-up batch that is sent again byte for byte gets the values that its rows had, or is refused.

Its table's columns have changed since it was saved, and all of it is lost. CONTROL=1 loses nothing.
"""
from _replicas import CONTROL, give_up, put, remove
from lab import Cluster, case, demand

CHANGES = {
    "scaled": ("PRIMARY KEY", ["ALTER energy TYPE BIGINT USING energy * 1000"]),
    "filled": ("PRIMARY KEY", ["ADD tariff INT DEFAULT 1", "ALTER tariff SET DEFAULT 2"]),
    "renamed": ("", ["RENAME energy TO estimate", "ADD energy INT"]),
}


@case
def _():
    with Cluster(3) as c:
        for table, (key, changes) in CHANGES.items():
            c.sql(f"CREATE TABLE {table} (meter INT {key}, energy INT)")
            c.save(table, "p", 1, "meter,energy\n1,7\n")
            for change in changes:
                c.sql(f"ALTER TABLE {table} {change}")
        before = {table: c.rows(f"SELECT * FROM {table}") for table in CHANGES}
        if not CONTROL:
            c.kill(*c.nodes)
            for node in c.nodes:
                remove(c, node, "shards")
            c.start(*c.nodes)
            assert all(give_up(c, table) for table in CHANGES)
        taken = [table for table in CHANGES if put(c, table, "p/1", "meter,energy\n1,7\n")[0] == 200]
        wrong = [f"{table} had {before[table]} and has {rows}" for table in taken if (rows := c.rows(f"SELECT * FROM {table}")) != before[table]]
        demand(not wrong, "; ".join(wrong))
