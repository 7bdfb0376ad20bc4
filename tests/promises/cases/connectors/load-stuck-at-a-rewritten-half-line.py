"""P56, D45, P40: a file that has grown adds its new rows, "also after an ALTER TABLE", and a grown last line replaces its row.
CONTROL=1 adds a column without a default, which rewrites no row."""
from _connectors import CONTROL, must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        file, found = c.folder / "a.csv", {}
        for table, key in (("keyed", "PRIMARY KEY"), ("plain", "")):
            c.sql(f"CREATE TABLE {table} (meter INT {key}, wh INT)")
            file.write_text("meter,wh\n1,100\n2,2")
            must(c, "load", table, file)
            c.sql(f"ALTER TABLE {table} ADD COLUMN tariff INT {'' if CONTROL else 'DEFAULT 1'}")
            file.write_text("meter,wh\n1,100\n2,200\n3,300\n")
            codes = [tool(c, "load", table, file)[0] for _ in range(2)]
            found[table] = codes, [wh for wh, in c.rows(f"SELECT wh FROM {table} ORDER BY meter")]
        demand(all(rows == [100, 200, 300] for _, rows in found.values()), f"the exit codes of two loads, and the rows: {found}")
