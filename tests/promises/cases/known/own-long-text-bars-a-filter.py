"""P37: rows of 15 MB can be picked by LIKE in a transaction that wrote a text of 70 KB to their table. CONTROL=1 writes a short one."""
# Nightly: it takes longer than a few seconds.
import psycopg

from lab import Broken, Cluster, case
from _known import CONTROL


@case
def _():
    with Cluster(1, memory_bytes=256 << 20) as c, c.pg() as session:
        c.sql("CREATE TABLE t (id BIGINT, s TEXT)")
        for n in range(5):
            c.save("t", "p", n, f"id,s\n{n},{'x' * 15_000_000}\n")
        session.execute(f"BEGIN; INSERT INTO t VALUES (9, repeat('a', {1 if CONTROL else 70_000}))")
        try:
            assert len(session.execute("SELECT * FROM t WHERE s LIKE 'x%' ORDER BY id").fetchall()) == 5
        except psycopg.Error as error:
            raise Broken(str(error)[:120]) from None
