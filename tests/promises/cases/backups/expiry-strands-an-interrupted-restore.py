"""P54, D66: an interrupted restore finishes when it is run again, although one of its batches has expired meanwhile.

That batch had lost a row to a DELETE, or with DROP=1 a column, and its epoch is sealed. CONTROL=1 takes nothing from it.
"""
# Nightly: it takes longer than a few seconds.
import os
import subprocess
import time

from _backups import CONTROL, command, must, relay, tool
from lab import Cluster, case, demand, until


@case
def _():
    def before(_, body):
        if is_naming := b"RENAME TO" in body:
            restore.kill()
        return is_naming

    with Cluster(1, epoch_batches=8) as c, Cluster(1, epoch_batches=8) as spare:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP) WITH (time_column = 'ts', retention = '120 seconds')")
        for seq in range(40):
            ts = time.strftime("%F %T", time.gmtime(time.time() - (95 if seq == 1 else 0)))
            c.save("t", "p", seq, f"meter,ts\n{seq},{ts}\n99,{ts}\n")
        if not CONTROL:
            c.sql("ALTER TABLE t DROP meter" if os.environ.get("DROP") else "DELETE FROM t WHERE meter = 1")
        must(c, "backup", "--to", c.folder / "nightly")
        restore = subprocess.Popen(command(spare, "restore", "--from", c.folder / "nightly", url=relay(spare, before)), stderr=subprocess.DEVNULL)
        assert restore.wait(60) == -9
        filled = spare.insist("GET", "/v1/tables")["tables"][0]["name"]
        assert until(lambda: spare.rows(f"SELECT count(*) FROM {filled}") == [[78]], 60)
        for _ in range(3):
            code, said = tool(spare, "restore", "--from", c.folder / "nightly")
            if code == 0:
                break
            time.sleep(5)
        demand(code == 0, f"three further runs fail: {said[said.rfind('409'):]}")
        demand(spare.rows("SELECT count(*) FROM t") == [[78]], "the restore has other rows")
