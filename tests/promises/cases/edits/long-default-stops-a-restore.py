"""P53, P54, D93: a batch is restored however much a later default has added to it. CONTROL=1 makes the default short."""
# Nightly: it takes longer than a few seconds.
import subprocess
import tempfile

from _edits import CONTROL, MemoryWatch
from lab import BINARY, Cluster, case, demand

ROWS, LENGTH = 1_000_000, 10 if CONTROL else 2500
TOTALS = "SELECT count(*), sum(v), min(length(note)), max(length(note)), count(note), sum(n) FROM {}"


def run(c, *words):
    watch = MemoryWatch(c, most_mib=2048)
    done = subprocess.run([BINARY, *words, "--url", f"http://{c.nodes['n0']['http']}"], capture_output=True, text=True, timeout=250)
    demand(done.returncode == 0, f"the {words[0]} failed: {' '.join(done.stderr.split())[-250:]}")
    demand(watch.peak_mib <= 1280, f"the {words[0]} took a node with 1,024 MiB to {watch.peak_mib} MiB")


def totals(c):
    return [c.ask(TOTALS.format(f"{table} WHERE k % 1000 = 0"), timeout_ms=60_000)[1]["rows"] for table in ("plain", "keyed")]


@case
def _():
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(3, memory_bytes=1 << 30) as c:
            for table, key in ("plain", ""), ("keyed", "PRIMARY KEY"):
                c.sql(f"CREATE TABLE {table} (k INT {key}, v INT)")
                c.save(table, "p", 0, "k,v\n" + "".join(f"{k},1\n" for k in range(ROWS)))
                c.sql(f"ALTER TABLE {table} ALTER COLUMN v TYPE BIGINT")
                c.sql(f"ALTER TABLE {table} ADD COLUMN note TEXT DEFAULT '{'n' * LENGTH}', ADD COLUMN n INT DEFAULT 3")
                c.save(table, "p", 1, "k,v,note,n\n0,5,,4\n")
            before = totals(c)
            run(c, "backup", "--to", folder)
        with Cluster(3, memory_bytes=1 << 30) as c:
            run(c, "restore", "--from", folder)
            demand(totals(c) == before, f"the restored tables have {totals(c)}, and not {before}")
