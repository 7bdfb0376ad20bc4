"""P51, X26: wide tables are refused before they take a node past its memory, and can still be used and dropped."""
# Nightly: the peak of its memory varies with the timing.
from _safety import Watch
from lab import Cluster, case, demand

MEMORY = 512 << 20


@case
def _():
    columns = "".join(f", c{n} INT" for n in range(1, 1600))
    with Cluster(1, memory_bytes=MEMORY) as c, Watch(c, MEMORY) as watch:
        create = lambda n: c.ask(f"CREATE TABLE t{n} (k INT{columns})")
        refusal = next((answer for answer in map(create, range(300)) if answer[0] != 200), None)
        watch.demand("wide tables")
        demand(refusal and refusal[0] == 413 and "PURGE" in str(refusal[1]), f"300 tables of 1,600 columns end with {refusal}")
        c.kill("n0")
        c.start("n0")
        c.save("t0", "p", 1, "k\n7\n")
        demand(c.rows("SELECT k FROM t0") == [[7]], "a table cannot be read")
        c.sql("DROP TABLE t1")
        c.sql("DROP TABLE t2 PURGE")
        demand(create(300)[0] == 200, "a purge has made no room")
        watch.demand("a restart")
