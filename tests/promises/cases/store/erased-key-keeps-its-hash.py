"""P32: once system.erasures says so, no folder has a hash from which a removed `cluster_by` value could be recovered.

The batches keep their identities (P4, P5, P31), and the values that remain are still found.
"""
# Nightly: it draws its data by chance.
import os
import time

from _disk import erased, files, holding
from lab import Cluster, case, demand, until

SECRET = "Zq7-private-Xk2"
TRACES = {
    "the value": SECRET.encode(),
    # The upper half of its XXH3, by which a batch is passed over.
    "its hash in a zone map": (0x8E95273D).to_bytes(4, "little"),
    # 0xEA91977E as a varint: the lower half of the XXH3 of a set that has only this value.
    "its hash in a producer's home": bytes([0xFE, 0xAE, 0xC6, 0xD4, 0x0E]),
}


@case
def body():
    with Cluster(3, erase_within_ms=3000, epoch_batches=8) as c:
        option = "" if os.environ.get("CONTROL") else "WITH (cluster_by = 'name')"
        c.sql(f"CREATE TABLE t (id BIGINT, name TEXT) {option}")
        alone, mixed = f"id,name\n1,{SECRET}\n", f"id,name\n1,{SECRET}\n2,public\n"
        # The first two will be sealed, and the last two stay in the ledger.
        batches = [alone, mixed, *["id,name\n2,public\n"] * 30, alone, mixed]
        snapshots = [c.save("t", "p", seq, batch)["snapshot"] for seq, batch in enumerate(batches)]
        assert until(lambda: files(c, "n0", "manifests/**/*"), 60), "no epoch is closed"
        c.save("t", "retracted", 0, f"id,name\n3,{SECRET}\n")
        assert c.call("DELETE", "/v1/tables/t/batches/retracted/0")[0] == 200
        c.sql("DELETE FROM t WHERE id = 1")
        erased(c)

        for _ in ["once it is done", "after a restart"]:
            for what, trace in TRACES.items():
                left = holding(c, trace)
                demand(not left, f"system.erasures says done, and {what} is in {len(left)} files: {left}")
            c.kill(*c.nodes)
            c.start(*c.nodes)
            assert c.healthy()
            time.sleep(1)

        for seq in [0, 1, 32, 33]:
            reply = c.save("t", "p", seq, batches[seq])
            demand(reply["duplicate"] and reply["snapshot"] == snapshots[seq], f"a replay of batch {seq} gets {reply}")
            status = c.call("PUT", f"/v1/tables/t/batches/p/{seq}", "id,name\n9,other\n", content_type="text/csv")[0]
            demand(status == 409, f"other rows as batch {seq} get {status}")
        for name, count in [("public", 32), (SECRET, 0)]:
            rows = c.rows(f"SELECT count(*) FROM t WHERE name = '{name}'")
            demand(rows == [[count]], f"{name} has {rows} rows, not {count}")
