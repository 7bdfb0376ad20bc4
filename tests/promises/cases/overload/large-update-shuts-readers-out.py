"""P12, P44: the work that an `UPDATE` of a keyed table leaves grows only as its rows do, so queries soon answer again.

It may take the node five times the CPU of the statements themselves. CONTROL=1 leaves out the primary key.
"""
# Nightly: it takes longer than a few seconds.
import os
import pathlib

from lab import Cluster, case, demand, until
from _overload import CONTROL, MIB, Watch

ROWS, MEMORY = 4_000_000, 512 * MIB
SHAPES = [("BIGINT", "meter, ts", "g % 2000"), ("TEXT", "meter", "'m' || g")]


@case
def _():
    with Cluster(1, memory_bytes=MEMORY) as c, Watch(c, MEMORY) as watch:
        def cpu_s():
            return sum(map(int, pathlib.Path(f"/proc/{c.nodes['n0']['pid']}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

        def total():
            status, body = c.ask("SELECT count(*), sum(kwh) FROM t", timeout_ms=10_000)
            demand(not watch.killed, f"the node took {watch.peak // MIB} MiB")
            demand(status == 200 or cpu_s() - written < 5 * (written - began), f"statements of {written - began:.0f} s of CPU leave no answer after {cpu_s() - written:.0f} s more")
            return status == 200 and body["rows"]

        db = c.pg(options="-c statement_timeout=0")
        for meter_type, key, meter in SHAPES:
            began = cpu_s()
            db.execute(f"CREATE TABLE t (meter {meter_type}, ts TIMESTAMP, kwh BIGINT {'' if CONTROL else f', PRIMARY KEY ({key})'}) WITH (time_column = 'ts')")
            db.execute(f"INSERT INTO t SELECT {meter}, to_timestamp(1700000000 + g / 2000 * 900), 1 FROM generate_series(1, {ROWS}) g")
            assert until(lambda: c.ask("SELECT count(*) FROM t")[0] == 200, 300)
            db.execute("UPDATE t SET kwh = 2")
            written = cpu_s()
            rows = until(total, 600)
            print(f"{key}: {written - began:.1f} s of CPU to write, {cpu_s() - written:.1f} s to answer, {watch.peak // MIB} MiB")
            demand(rows == [[ROWS, str(2 * ROWS)]], f"the answer is {rows}")
            db.execute("DROP TABLE t")
