"""P24: a session's partial answer does not lack rows that it has seen, wherever an UPDATE or an ALTER has put them.

CONTROL=1 rewrites no row.
"""
# Nightly: a busy machine can miss one of its deadlines.
from _common import CONTROL, listing, partial, replicas
from lab import Cluster, case, demand

REWRITES = {"updated": "UPDATE {} SET n = n + 1", "altered": "ALTER TABLE {} ALTER COLUMN n TYPE BIGINT USING n + 1"}


@case
def _():
    with Cluster(9) as c:
        assert c.healthy()
        sessions = {}
        for name, rewrite in REWRITES.items():
            for producer in "pqr":
                table = f"{name}_{producer}"
                c.sql(f"CREATE TABLE {table} (n INT)")
                c.save(table, producer, 0, "n\n1\n2\n")
                sessions[table] = c.sql(f"SELECT count(*) FROM {table}")["session"]
                if not CONTROL:
                    c.sql(rewrite.format(table))
        nodes, gateway = replicas(c, listing(c, "updated_p")[-1]["partition"])
        c.kill(*nodes)
        for table, session in sessions.items():
            answer = partial(c, f"SELECT count(*) FROM {table}", gateway, session=session)
            demand(not answer or answer["rows"] == [[2]], f"the session had counted 2 rows of {table}, and now {answer and answer['rows']}")
