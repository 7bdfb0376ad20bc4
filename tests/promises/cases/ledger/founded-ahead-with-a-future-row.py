"""P33, P47: no jump of the clocks expires a batch early, though the cluster was founded while they were ahead, and has a row from as far ahead."""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand


class FoundedAhead(Cluster):
    def cli(self, verb, *args, env=None):
        super().cli(verb, *args, env=self.clock("+400d") if verb == "up" else env)


def restart(c, env=None):
    c.kill(*c.nodes)
    c.start(*c.nodes, env=env)
    assert c.healthy()


@case
def _():
    with FoundedAhead(3) as c:
        c.sql("CREATE TABLE first (ts TIMESTAMP) WITH (time_column = 'ts')")
        c.save("first", "p", 1, "ts\n2099-01-01\n")
        time.sleep(2)
        restart(c)
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '30 days')")
        c.save("t", "p", 1, f"ts\n{time.strftime('%F %T', time.gmtime())}\n")
        time.sleep(3)
        restart(c, c.clock("+60d"))
        time.sleep(5)
        restart(c)
        demand(c.rows("SELECT count(*) FROM t") == [[1]], "a batch that is seconds old has expired under a retention of 30 days")
