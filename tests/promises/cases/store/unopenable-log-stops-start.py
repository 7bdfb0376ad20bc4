"""P44: a node with a log file that cannot be opened starts, gives up nothing that may be in it, and reads it once it opens."""
from _disk import answer, files
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (v INT)")
        for seq in range(3):
            c.save("t", "p", seq, f"v\n{seq}")
        c.kill("n0")
        logs = [log for log in files(c, "n0", "*.log") if log.name != "format.log"]
        for log in logs:
            log.rename(c.folder / log.name)
            log.symlink_to(log.name)
        try:
            c.start("n0")
        except RuntimeError as error:
            demand(False, f"one file keeps the node from starting: {error}")
        c.insist("PUT", "/v1/tables/t/batches/p/3", "v\n3", content_type="text/csv")
        search = lambda: c.call("GET", "/v1/tables/t/lost")
        demand(until(lambda: "cannot be opened" in str(search()), 30), f"the search for lost batches says {search()}")
        for log in logs:
            (c.folder / log.name).replace(log)
        demand(c.healthy() and answer(c, "SELECT count(*) FROM t") == [[4]], "its batches do not come back")
