"""P21, P61: a CHECK can be added if every row that counts passes it, also if it cannot be computed for a superseded one."""
import os

from lab import Cluster, case, demand

FIRST = "1" if os.environ.get("CONTROL") == "1" else "n/a"


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE k (id INT PRIMARY KEY, v TEXT)")
        c.sql(f"INSERT INTO k VALUES (1, '{FIRST}')")
        c.sql("UPDATE k SET v = '5'")
        status, answer = c.ask("ALTER TABLE k ADD CHECK (v::int > 0)")
        demand(status == 200, f"the table has only {c.rows('SELECT * FROM k')}, but its CHECK gets {status} {answer}")
