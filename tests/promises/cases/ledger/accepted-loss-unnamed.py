"""P26, P49: once the loss of forgotten entries is accepted, answers that lack their batches say so, also after a restore."""
# Nightly: it takes longer than a few seconds.
import os
import subprocess
import time

from lab import BINARY, Cluster, case, demand, until
from _ledger import count, fill, log_of, stop, try_start


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (v INT)")
        fill(c, "t", range(40))
        time.sleep(5)
        stop(c, "n0")
        log = log_of(c, "n0")
        os.truncate(log, len(log.read_bytes().rstrip(b"\0")) // 2)
        try_start(c, "n0")
        assert until(lambda: "has forgotten" in str(count(c, "t")), 30), "the ledger did not stop"
        c.call("POST", "/v1/cluster/accept-loss")
        assert until(lambda: not c.alive("n0"), 30), "the witness did not stop"
        c.start("n0")
        assert until(lambda: isinstance(count(c, "t"), int), 60), "it does not answer"
        answer = c.sql("SELECT count(*) FROM t")
        demand(answer["rows"] == [[40]] or answer.get("given_up"), f"of 40 confirmed rows a complete answer has {answer['rows']}, and names no loss")

        def tool(verb, flag):
            subprocess.run([BINARY, verb, "--url", f"http://{c.nodes['n0']['http']}", flag, c.folder / "backup"], check=True, capture_output=True)
        tool("backup", "--to")
        c.sql("DROP TABLE t")
        tool("restore", "--from")
        demand(c.sql("SELECT count(*) FROM t").get("given_up"), "the restored table names no loss")
