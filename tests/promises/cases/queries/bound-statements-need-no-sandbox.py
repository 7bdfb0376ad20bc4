"""Lookups, dashboards and INSERTs that differ from an earlier one only in constants reach no sandbox, and have their own answers."""
import pathlib

from lab import Cluster, case, demand


def turns_of_sandboxes(c):
    tasks = pathlib.Path(f"/proc/{c.nodes['n0']['pid']}/task")
    children = [pid for it in tasks.glob("*/children") for pid in it.read_text().split()]
    threads = [it for pid in children for it in pathlib.Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(it.read_text().split()[2]) for it in threads)


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (k BIGINT, ts TIMESTAMP, v DECIMAL(9,2), note TEXT, PRIMARY KEY (k, ts)) WITH (time_column = 'ts')")
        for k in range(400):
            if k == 5:
                before = turns_of_sandboxes(c)
            c.sql(f"INSERT INTO t VALUES ({k}, '2026-01-{1 + k % 28:02}', {k}.25, 'note {k}')")
            rows = c.rows(f"SELECT sum(v), min(note) FROM t WHERE k = {k} AND ts >= '2026-01-{1 + k % 28:02}'")
            demand(rows == [[f"{k}.25", f"note {k}"]], f"key {k} has {rows}")
        turns = turns_of_sandboxes(c) - before
        demand(before and turns < 400, f"sandboxes had {turns} turns on a core for 790 statements")
