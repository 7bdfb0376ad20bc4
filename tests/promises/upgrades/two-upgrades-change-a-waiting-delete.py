"""P28, P29, P65: a DELETE with a regular expression waits through an upgrade from 516628f to febcaf38, and another is
made there. The upgrade to this release changes no answer.

EARLIER names the binary of 516628f, and BETWEEN that of febcaf38. CONTROL=1 leaves both in the log.
"""
import os
import time

from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand


@case
def _():
    def answers():
        return [c.ask(f"SELECT meter FROM {table} ORDER BY 1", timeout_ms=5000)[1].get("rows") for table in "tu"]

    use(EARLIER)
    with Cluster(3) as c:
        for table, following in zip("tu", [os.path.realpath(os.environ["BETWEEN"]), THIS], strict=True):
            c.sql(f"CREATE TABLE {table} (meter TEXT)")
            c.save(table, "p", 1, "meter\nreal-1\ntest-1\ntest-2\n")
            c.sql(f"DELETE FROM {table} WHERE meter ~ '^test-'")
            # A purge has the ledger make a checkpoint.
            c.sql("CREATE TABLE scratch (n INT)")
            c.sql("DROP TABLE scratch PURGE")
            time.sleep(0 if CONTROL else 8)
            before = answers()
            c.kill(*c.nodes)
            use(following)
            c.start(*c.nodes)
            c.healthy(60)
        print(before, answers())
        demand(all(now in (then, [["real-1"]]) for then, now in zip(before, answers(), strict=True)), f"{before} became {answers()}")
