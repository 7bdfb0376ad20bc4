"""P43, P44: a voter with a slow disk that has been away for longer than the log catches up.

Each sync of its ledger takes 0.6 s. CONTROL=1 has the same disk, but the voter misses nothing.
"""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand, until
from _transfers import CONTROL, KEYED, lag, leader, outrun_the_log, slow_disk


@case
def _():
    with Cluster(3, memory_bytes=256 << 20) as c:
        c.sql(f"CREATE TABLE r {KEYED}")
        c.sql("CREATE TABLE t (v INT)")
        first = leader(c)
        slow = max(set(c.nodes) - {first})
        if not CONTROL:
            c.kill(slow)
        outrun_the_log(c, sorted(set(c.nodes) - {slow}))
        c.kill(slow)
        env, dial = slow_disk(c, slow)
        dial.write_text("*/ledger/* 600")
        c.start(slow, env=env)

        def answers():
            c.save("t", "p", time.monotonic_ns(), "v\n1\n", first)
            return c.ask("SELECT count(*) FROM t", slow, timeout_ms=4000)[0] == 200

        has_answered = until(answers, 110)
        fetches = c.log(slow).count("files have been fetched")
        demand(has_answered, f"after 110 s {slow} has fetched the whole ledger {fetches} times, lacks {lag(c, first, slow)} entries and answers nothing")
