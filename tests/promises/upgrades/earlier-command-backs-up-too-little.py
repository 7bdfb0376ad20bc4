"""P33, P54: after `finalize`, the `backup` of the release before is refused, or its restore keeps an expired batch out
though the retention has grown. EARLIER names the binary of bb7305f1. CONTROL=1 keeps the retention."""
import subprocess

from _releases import CONTROL, EARLIER, THIS
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare:
        def tool(binary, cluster, *words):
            return subprocess.run([binary, *words, c.folder / "nightly", "--url", cluster.nodes["n0"]["http"]], capture_output=True, text=True)

        batch = "day\n2020-01-01\n"
        c.sql("CREATE TABLE t (day DATE PRIMARY KEY) WITH (time_column = 'day')")
        c.save("t", "p", 1, batch)
        c.sql("INSERT INTO t VALUES (current_date)")
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[1]], 60), "nothing expired"
        if not CONTROL:
            c.sql("ALTER TABLE t SET (retention = 'forever')")
        if (refused := tool(EARLIER, c, "backup", "--to")).returncode:
            demand("upgrade it" in refused.stderr, f"the backup fails: {refused.stderr}")
            tool(THIS, c, "backup", "--to").check_returncode()
        tool(THIS, spare, "restore", "--from").check_returncode()
        status, reply = spare.call("PUT", "/v1/tables/t/batches/p/1", batch, content_type="text/csv")
        demand(status == 410, f"after the restore, the replay of an expired batch gets {status} {reply}")
