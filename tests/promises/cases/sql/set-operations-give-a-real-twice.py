"""P21: UNION, INTERSECT and EXCEPT give no REAL twice, as in PostgreSQL 15. CONTROL=1 takes values that a REAL holds exactly."""
import os

from lab import Cluster, case, demand

X, Y = ("0.25", "0.5") if os.environ.get("CONTROL") else ("0.1", "0.3")


@case
def _():
    with Cluster(1) as c:
        for table, values in [("a", f"({X})"), ("b", f"({Y})"), ("w", f"({X}), (NULL)")]:
            c.sql(f"CREATE TABLE {table} (r REAL)")
            c.sql(f"INSERT INTO {table} VALUES {values}")
        wrong = {sql: rows for sql, right in [
            (f"SELECT r FROM a UNION SELECT {Y}::real UNION SELECT r FROM b", 2),
            (f"SELECT r FROM a UNION SELECT coalesce(r, {X}::real) FROM w", 1),
            (f"SELECT coalesce(r, {X}::real) FROM w INTERSECT SELECT r FROM a", 1),
            (f"SELECT coalesce(r, {X}::real) FROM w EXCEPT SELECT r FROM b", 1),
            (f"SELECT {X}::real INTERSECT SELECT r FROM a UNION SELECT r FROM a", 1),
        ] if len(rows := c.rows(sql)) != right}
        demand(not wrong, f"{len(wrong)} give a value twice: {wrong}")
