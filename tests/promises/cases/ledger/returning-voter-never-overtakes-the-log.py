"""P43, P44: a voter that has been away catches up under steady load, over a link with three times the rate of the ledger's log.

The ledger has the keys of 5 million meters. The link carries 3 MB a second. A view that is replaced again and again stands for
the load, and adds at most 1 MB a second to the log. CONTROL=1 ends that load when the voter returns.
"""
# Nightly: it takes three minutes.
import asyncio
import contextlib
import os
import threading
import time

from lab import Cluster, case, demand, until
from _links import FLAGS, start_relays
from _transfers import CONTROL, KEYED, lag, leader, new_meters

BYTES_A_SECOND = 3e6
is_narrow = threading.Event()


async def carry(reader, writer):
    due = 0
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            if is_narrow.is_set():
                due = max(due, time.monotonic() - 0.1) + len(data) / BYTES_A_SECOND
                await asyncio.sleep(due - time.monotonic())
            writer.write(data)
    writer.close()


@case
def _():
    start_relays(3, lambda number, port: carry)
    with Cluster(3, *FLAGS, memory_bytes=256 << 20) as c:
        c.sql(f"CREATE TABLE r {KEYED}")
        c.sql("CREATE TABLE t (v INT)")
        first = leader(c)
        away = max(set(c.nodes) - {first})
        c.kill(away)
        with new_meters(c, "r", sorted(set(c.nodes) - {away})) as saved:
            assert until(lambda: len(saved) > 625, 180), "the meters were not saved"

        def load():
            while not (CONTROL and is_narrow.is_set()):
                began = time.monotonic()
                c.ask(f"CREATE OR REPLACE VIEW v AS SELECT '{os.urandom(100_000).hex()}' AS s", first)
                time.sleep(max(0, began + 0.2 - time.monotonic()))

        threading.Thread(target=load, daemon=True).start()
        time.sleep(8)
        is_narrow.set()
        c.start(away)
        began = time.monotonic()
        has_answered = until(lambda: c.ask("SELECT count(*) FROM t", away, timeout_ms=4000)[0] == 200, 120)
        fetches = c.log(away).count("files have been fetched")
        outcome = f"after {time.monotonic() - began:.0f} s {away} has fetched the whole ledger {fetches} times, and lacks {lag(c, first, away)} entries"
        print(outcome)
        demand(has_answered, outcome)
