"""P56, D45: a growing file's new rows are still loaded after a give-up, also if one of its lost keys has been corrected. CONTROL=1 corrects another key."""
import os
import shutil
import subprocess

from lab import BINARY, Cluster, case, demand, until

CONTROL = os.environ.get("CONTROL") == "1"


def load(c, file):
    done = subprocess.run([BINARY, "load", "--url", f"http://{c.nodes['n0']['http']}", "t", file], capture_output=True, text=True)
    return done.returncode, " ".join(done.stderr.split("error: ")[-1].split())


def lost(c):
    """The number of lost batches, as the command lists it."""
    said = subprocess.run([BINARY, "cluster", "give-up", "--url", f"http://{c.nodes['n0']['http']}", "--table", "t"], capture_output=True, text=True).stderr
    return int(said.split()[-1]) if "--confirm" in said else 0


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (id INT, ts TIMESTAMP, wh INT, PRIMARY KEY (id, ts)) WITH (time_column = 'ts')")
        file = c.folder / "readings.csv"

        def grow(rows):
            file.write_text("id,ts,wh\n" + "".join(f"{it},2026-01-01,1\n" for it in range(1, rows + 1)))
            return load(c, file)

        assert grow(2)[0] == 0
        c.cli("down")
        for shard in c.data("n0").glob("shards/*-*-*"):
            shutil.rmtree(shard)
        c.cli("up")
        assert until(lambda: c.call("POST", "/v1/tables/t/lost/give-up", {"batches": lost(c)})[0] == 200 and c.ask("SELECT count(*) FROM t", timeout_ms=2000)[0] == 200, 60)
        corrected = 9 if CONTROL else 1
        c.save("t", "editor", 1, f"id,ts,wh\n{corrected},2026-01-01,5\n")
        grow(3)
        code, said = grow(4)
        rows = dict(c.rows("SELECT id, wh FROM t"))
        demand(rows[corrected] == 5 and {3, 4} <= set(rows), f"the new rows 3 and 4 are not added to {rows}; load exits with {code}: {said}")
