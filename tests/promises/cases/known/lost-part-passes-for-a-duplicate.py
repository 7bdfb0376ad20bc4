"""P1, P4, P54: the retry of a sealed keyed batch that has lost one part either saves that part or is refused, also in a
restored table, and after a `DELETE`. CONTROL=1 leaves out the restore and the `DELETE`."""
# Nightly: it takes longer than a few seconds.
import subprocess

from lab import BINARY, Cluster, case, demand
from _known import CONTROL, await_seal, destroy, give_up, holders, put, rows, two_owners


@case
def _():
    with Cluster(6, epoch_batches=4) as c, Cluster(1) as restored:
        assert c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        (a, partition), (b, _) = two_owners(c, "t", lambda meter: f"meter,ts\n{meter},2026-01-01\n")
        body = f"meter,ts\n{a},2026-01-02\n{b},2026-01-02\n"
        snapshot = c.save("t", "both", 1, body)["snapshot"]
        for seq in range(1, 10):
            for meter in (a, b):
                c.save("t", f"p{meter}", seq, f"meter,ts\n{meter},2026-02-{seq:02}\n")
        await_seal(c, snapshot)
        destroy(c, holders(c, partition), "shards", "manifests", "delta-bases")
        assert give_up(c, "t") and c.healthy()
        if not CONTROL:
            for cluster, verb, flag in (c, "backup", "--to"), (restored, "restore", "--from"):
                subprocess.run([BINARY, verb, "--url", cluster.nodes["n0"]["http"], flag, c.folder / "nightly"], check=True, capture_output=True)
            c.sql("DELETE FROM t WHERE extract(day FROM ts) = 9")
        silent = []
        for name, cluster in [("the table", c), ("the restored table", restored)][:2 - CONTROL]:
            status, reply = put(cluster, "t", "both/1", body)
            assert status in (200, 409), reply
            if status == 200 and rows(cluster, "SELECT count(*) FROM t WHERE ts = '2026-01-02'") != [[2]]:
                silent.append(name)
        demand(not silent, f"the retry is confirmed, and one of its rows is still missing, in {silent}")
