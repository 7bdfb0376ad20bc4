"""D42: a pipe's time grows with its rows, also on the night that the clocks go back.

500,000 meters have 96 readings that day, with each local time once, sorted by meter. Only five hours of them are sent.
CONTROL=1 sends the day before."""
# Nightly: it loads 20 million rows.
import subprocess
import time

from _feeds import CONTROL
from _tools import command
from lab import Cluster, case, demand


def seconds_for(c, day):
    meter = "".join(f"@,2025-10-{day} {hour:02}:{minute:02}\n" for hour in range(1, 6) for minute in (0, 15, 30, 45))
    text = "meter,ts\n" + "".join(meter.replace("@", str(it)) for it in range(500_000))
    began = time.monotonic()
    flags = ["--zone=Europe/Berlin", "--repeated-hour=earlier", "--series=meter"]
    subprocess.run(command(c, "load", "t", *flags), input=text.encode(), capture_output=True, check=True)
    return time.monotonic() - began


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP)")
        usual, taken = seconds_for(c, 24), seconds_for(c, 25 if CONTROL else 26)
        demand(taken < 5 * usual, f"it takes {taken:.0f} s, and {usual:.0f} s on another day")
