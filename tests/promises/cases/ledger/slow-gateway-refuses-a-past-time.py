"""P47, P20, D8: whether a look back to a time is answered does not depend on the clock of the gateway that is asked.

CONTROL=1 leaves that gateway's clock right.
"""
import datetime
import os

from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (v BIGINT)")
        c.save("t", "p", 1, "v\n1\n")
        c.kill("n2")
        c.start("n2", env={} if os.environ.get("CONTROL") else c.clock("-20m"))
        assert c.healthy() and c.healthy(node="n2")

        def answered_time():
            time = (datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=2)).isoformat()
            return c.ask("SELECT count(*) FROM t", as_of=time)[0] == 200 and time
        time = until(answered_time, 90)
        assert time, "no time is answered"
        status, reply = c.ask("SELECT count(*) FROM t", "n2", as_of=time)
        demand(status == 200, f"n0 answers as of {time}, and n2 says {status} {reply}")
