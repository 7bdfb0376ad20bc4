"""P47, P20, D8: a look back to a time has no batch that was sent after it, though one voter's clock is behind while another voter is down.

CONTROL=1 leaves that voter up.
"""
# Nightly: it takes longer than a few seconds.
import datetime
import os
import time

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (sent DOUBLE PRECISION)")
        c.kill("n2")
        c.start("n2", env=c.clock("-45"))
        assert c.healthy()
        began = time.time()
        if not os.environ.get("CONTROL"):
            c.kill("n1")
        while time.time() < began + 85:
            c.save("t", "p", int(time.time() * 10), f"sent\n{time.time()}\n")
            time.sleep(1)
        c.alive("n1") or c.start("n1")
        answered = 0
        for asked in range(int(began), int(began) + 85, 2):
            status, reply = c.ask("SELECT max(sent) FROM t", as_of=datetime.datetime.fromtimestamp(asked, datetime.UTC).isoformat())
            answered += status == 200
            ahead = (reply["rows"][0][0] or 0) - asked if status == 200 else 0
            demand(ahead <= 1, f"a look back has a batch that was sent {ahead:.0f} s after its time")
        assert answered, "no time is answered"
