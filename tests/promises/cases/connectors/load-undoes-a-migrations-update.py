"""A confirmed UPDATE of a row from half a line outlasts the next `load`, also if its transaction has altered the table.

CONTROL=1 commits the two statements apart.
"""
from _connectors import CONTROL, must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db, file = c.pg(autocommit=bool(CONTROL)), c.folder / "readings.csv"
        c.sql("CREATE TABLE t (meter INT, wh INT)")
        file.write_text("meter,wh\n1,100\n2,2")
        must(c, "load", "t", file)
        db.execute("ALTER TABLE t ADD COLUMN note TEXT")
        db.execute("UPDATE t SET wh = 99, note = 'corrected' WHERE meter = 2")
        db.commit()
        file.write_text("meter,wh\n1,100\n2,200\n")
        code, _ = tool(c, "load", "t", file)
        rows = c.rows("SELECT wh, note FROM t WHERE meter = 2")
        demand([99, "corrected"] in rows, f"load exits with {code}, and the corrected row has become {rows}")
