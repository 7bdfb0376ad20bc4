"""A temporary table and an advisory lock belong to one session, and go with it, even if its gateway is killed."""
# Nightly: it takes longer than a few seconds.
import concurrent.futures

from differ import answer
from lab import Cluster, case, demand, until

TRY = "SELECT pg_try_advisory_xact_lock(7)"


@case
def main():
    with Cluster(3) as c, concurrent.futures.ThreadPoolExecutor() as pool:
        def tables():
            return len(c.rows("SELECT name FROM system.tables"))

        one, other, doomed = c.pg(), c.pg("n1"), c.pg("n2")
        one.execute("CREATE TABLE t AS SELECT 0 AS n")
        for number, session in enumerate([one, doomed], 1):
            session.execute(f"CREATE TEMP TABLE t AS SELECT n + {number} AS n FROM t")
        for _ in range(3):
            sums = [answer(session, "SELECT sum(n) FROM t") for session in (other, one, doomed)]
            demand(sums == [[(0,)], [(1,)], [(2,)]], f"the sessions see {sums}")
        one.execute("BEGIN; CREATE TEMP TABLE brief (n INT) ON COMMIT DROP; CREATE TEMP TABLE emptied (n INT) ON COMMIT DELETE ROWS")
        one.execute("INSERT INTO brief VALUES (1); INSERT INTO emptied SELECT * FROM brief; INSERT INTO t SELECT * FROM emptied; COMMIT")
        demand(answer(one, "SELECT (SELECT sum(n) FROM t), count(*) FROM emptied") == [(2, 0)] and tables() == 4, "ON COMMIT was not carried out")

        one.execute("BEGIN; SELECT pg_advisory_xact_lock(7)")
        waiting = pool.submit(answer, doomed, "BEGIN; SELECT pg_advisory_xact_lock(7)")
        demand(not until(waiting.done, 14) and answer(other, TRY) == [(False,)], "two sessions hold one lock")
        one.execute("COMMIT")
        demand(waiting.result(20) == [] and answer(other, TRY) == [(False,)], "the lock has not passed to the session that waited")

        one.close()
        demand(until(lambda: tables() == 2, 20), "a session's tables outlast it")
        c.kill("n2")
        demand(until(lambda: answer(other, TRY) == [(True,)], 60), "a dead gateway's lock is kept")
        c.start("n2")
        demand(until(lambda: tables() == 1, 30), "a gateway that comes back keeps its temporary tables")
