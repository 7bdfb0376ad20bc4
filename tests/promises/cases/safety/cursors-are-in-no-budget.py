"""P51, X26: idle sessions that keep to the limit on cursors must not take a gateway past its memory."""
# Nightly: the peak of its memory varies with the timing.
import contextlib
from concurrent.futures import ThreadPoolExecutor

from _safety import CONTROL, Watch, Wire
from lab import Cluster, case, demand

MEMORY_BYTES = 512 << 20


@case
def _():
    with Cluster(1, memory_bytes=MEMORY_BYTES) as c, Watch(c, MEMORY_BYTES) as watch:
        c.sql("CREATE TABLE t (x INT, s TEXT)")
        c.save("t", "p", 1, "x,s\n" + "".join(f"{n},{'x' * (4 if CONTROL else 100_000)}\n" for n in range(9)))

        def open_cursors(_):
            # To turn a session away is sound.
            with contextlib.suppress(OSError):
                session = Wire(c)
                # A cursor gives up its place at its timeout, and keeps the rows that it has in hand.
                for sql in ["SET statement_timeout = 2000; BEGIN", *(f"DECLARE c{n} CURSOR FOR SELECT x, s FROM t; MOVE 1 c{n}" for n in range(16))]:
                    session.query(sql)
                    if session.until_ready():
                        break
                return session

        sessions = list(ThreadPoolExecutor(2).map(open_cursors, range(120)))
        watch.demand(f"{sum(map(bool, sessions))} idle sessions, each with 16 cursors,")
        demand(c.alive("n0"), "the node has exited")
