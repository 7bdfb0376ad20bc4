"""D44: in a pipe, a meter whose clock goes from 02:30 back to 02:00 is in the second hour then, or is refused.

Meter b lacks the first 02:00 and the second 02:30. Meter a has all its readings. CONTROL=1 loads a file."""
import subprocess

from _feeds import CONTROL, write
from _tools import command
from lab import Cluster, case, demand


@case
def _():
    night = {"23:30": "01:30", "00:00": "02:00", "00:30": "02:30", "01:00": "02:00", "01:30": "02:30", "02:00": "03:00"}
    rows = [f"{meter},2025-10-26 {local},at {utc}" for utc, local in night.items() for meter in "ab" if meter == "a" or utc not in ("00:00", "01:30")]
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter TEXT, ts TIMESTAMP, truth TEXT)")
        file = write(c, "a.csv", "meter,ts,truth", *rows)
        flags = ["--zone=Europe/Berlin", "--repeated-hour=earlier", "--series=meter", *[file][:CONTROL]]
        subprocess.run(command(c, "load", "t", *flags), input=file.read_bytes(), capture_output=True, timeout=60)
        wrong = c.rows("SELECT * FROM t WHERE 'at ' || to_char(ts, 'HH24:MI') <> truth")
        demand(not wrong, f"saved in the wrong hour: {wrong}")
