"""P21: a NUMERIC parameter reaches a DOUBLE PRECISION with its digits, or is refused. CONTROL=1 sends it as a double."""
import decimal
import os

import psycopg

from lab import Cluster, case, demand

CONTROL = os.environ.get("CONTROL") == "1"


def ask(connection, sql, values=None):
    """The rows, or None if the statement is refused."""
    try:
        cursor = connection.execute(sql, values)
        return cursor.fetchall() if cursor.description else []
    except psycopg.Error:
        return None


@case
def _():
    with Cluster(1) as c:
        value, db = decimal.Decimal("1.2345678901234567e-25"), c.pg()
        sent = float(value) if CONTROL else value
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, x DOUBLE PRECISION)")
        db.execute("INSERT INTO t VALUES (1, 1), (2, 1), (5, 0)")
        ask(db, "UPDATE t SET x = %s WHERE id = 1", [sent])
        ask(db, "INSERT INTO t VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET x = %s", [sent])
        ask(db, "INSERT INTO t SELECT 3, %s", [sent])
        ask(db, "INSERT INTO t VALUES (4, %s)", [sent])
        wrong = [row for row in ask(db, "SELECT id, x FROM t WHERE id < 5 ORDER BY 1") if row[1] not in (1, float(value))]
        found = ask(db, "SELECT id FROM t WHERE id > 3 AND x = %s", [sent])
        demand(not wrong and found in (None, [(4,)]), f"{value} is stored as {wrong}, and a search for it finds {found}, where 4 has it and 5 has 0")
