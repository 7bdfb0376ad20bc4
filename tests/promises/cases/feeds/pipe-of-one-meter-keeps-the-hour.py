"""D44: a pipe's only meter, whose clock goes from 02:30 back to 02:00, is in the second hour then, or is refused.

It lacks the first 02:00 and the second 02:30. CONTROL=1 gives it both."""
import subprocess

from _feeds import CONTROL
from _tools import command
from lab import Cluster, case, demand


@case
def _():
    night = {"23:30": "01:30", "00:00": "02:00", "00:30": "02:30", "01:00": "02:00", "01:30": "02:30", "02:00": "03:00"}
    rows = [f"2025-10-26 {local},at {utc}\n" for utc, local in night.items() if CONTROL or utc not in ("00:00", "01:30")]
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, truth TEXT)")
        flags = ["--zone=Europe/Berlin", "--repeated-hour=earlier", "--series="]
        subprocess.run(command(c, "load", "t", *flags), input="".join(["ts,truth\n", *rows]).encode(), capture_output=True, timeout=60)
        wrong = c.rows("SELECT * FROM t WHERE 'at ' || to_char(ts, 'HH24:MI') <> truth")
        demand(not wrong, f"saved in the wrong hour: {wrong}")
