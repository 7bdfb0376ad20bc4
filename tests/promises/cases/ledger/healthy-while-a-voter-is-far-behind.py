"""P50: `healthy` means that every voter has caught up, also one that has not restarted.

A voter is paused until the log no longer has what it lacks. Each table of its index then takes 8 s to sync, in place of
being large, so the transfer of the ledger lasts. CONTROL=1 kills and starts it in place of the pause.
"""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand, until
from _transfers import CONTROL, KEYED, lag, leader, outrun_the_log, slow_disk


@case
def _():
    with Cluster(6, "--gateways", "6", memory_bytes=256 << 20, replace_after_ms=600_000) as c:
        c.sql(f"CREATE TABLE r {KEYED}")
        away = max(set(c.nodes) - {leader(c)})
        others = sorted(set(c.nodes) - {away})
        env, dial = slow_disk(c, away)
        c.kill(away)
        c.start(away, env=env)
        assert c.healthy()
        c.kill(away) if CONTROL else c.pause(away)
        outrun_the_log(c, others)
        dial.write_text("*/ledger/*/index-*/tables/* 8000")
        c.start(away, env=env) if CONTROL else c.resume(away)
        first, deadline = leader(c, others[0]), time.monotonic() + 60
        while time.monotonic() < deadline and lag(c, first, away) > 20:
            state = c.state(first)
            is_voter = any(it["id"] == away and it["voter"] for it in state["nodes"])
            if state["healthy"] and is_voter and (lacking := lag(c, first, away)) > 20:
                status = c.ask("SELECT 1 FROM r LIMIT 1", away, timeout_ms=3000)[0]
                demand(False, f"the cluster is healthy, with the problems {state['problems']}, while the voter {away} lacks {lacking} entries and answers a query with {status}")
            time.sleep(0.2)
