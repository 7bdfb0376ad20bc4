"""P57: verify tells a wall-clock time from the instant with the same digits.

A relay gives the answer a Z, as release 0.6 did. CONTROL=1 changes its hour instead.
"""
import pathlib
import sys

import lab
from lab import Cluster, case, demand

sys.path.append(str(pathlib.Path(lab.__file__).parent / "cases/tools"))
from _tools import CONTROL, relay, tool  # noqa: E402


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t AS SELECT TIMESTAMPTZ '2026-07-01 10:00Z' AS ts")
        url = relay(c, lambda _, reply: reply.replace(b'T12:00:00"', b'T13:00:00"' if CONTROL else b'T12:00:00Z"'))
        code, said = tool(c, "verify", "SELECT max(ts AT TIME ZONE 'Europe/Zurich') FROM t", url=url)
        demand(code == 1, f"noon in Zurich was given as noon in UTC, and verify ended with {code}: {said[-100:]}")
