"""P24: a session's partial answer does not lack rows that it has seen, also once they were updated and then expired into a view.

CONTROL=1 updates no row.
"""
# Nightly: a busy machine can miss one of its deadlines.
from _common import CONTROL, listing, partial, replicas
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(9) as c:
        assert c.healthy()
        sessions = {}
        for table in "pqr":
            c.sql(f"CREATE TABLE {table} (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
            c.sql(f"CREATE MATERIALIZED VIEW of_{table} WITH (retention = 'forever') AS SELECT ts::date, count(*) AS n FROM {table} GROUP BY 1")
            c.save(table, table, 0, "n,ts\n1,2026-01-01\n2,2026-01-01\n")
            sessions[table] = c.sql(f"SELECT n FROM of_{table}")["session"]
            if not CONTROL:
                c.sql(f"UPDATE {table} SET n = n + 1")
            nodes, gateway = replicas(c, listing(c, table)[-1]["partition"])
            c.sql(f"ALTER TABLE {table} SET (retention = '1 day')")
        assert until(lambda: not any(c.rows(f"SELECT n FROM {table}") for table in sessions), 60), "nothing expired"
        c.kill(*nodes)
        for table, session in sessions.items():
            answer = partial(c, f"SELECT n FROM of_{table}", gateway, session=session)
            demand(not answer or answer["rows"] == [[2]], f"the session had counted 2 rows of {table}, and now {answer and answer['rows']}")
