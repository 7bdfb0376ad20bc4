"""P40, P54, D94: once the upgrade is final, no retraction brings back a row that a CHECK forbids. One table comes from the
backup that was taken before the upgrade, and one from UNDROP. CONTROL=1 brings both back before `finalize`."""
import subprocess

from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        def tool(binary, *words):
            subprocess.run([binary, *words, c.folder / "nightly", "--url", f"http://{c.nodes['n0']['http']}"], check=True, capture_output=True)

        for table in ("undropped", "restored"):
            c.sql(f"CREATE TABLE {table} (meter INT PRIMARY KEY, kwh INT)")
            c.save(table, "p", 1, "meter,kwh\n1,-5\n")
            c.save(table, "p", 2, "meter,kwh\n1,5\n")
            c.sql(f"ALTER TABLE {table} ADD CHECK (kwh >= 0)")
        c.sql("DROP TABLE undropped")
        tool(EARLIER, "backup", "--to")
        c.kill("n0")
        use(THIS)
        c.start("n0")
        assert c.healthy()
        c.sql("DROP TABLE restored PURGE")
        if not CONTROL:
            c.insist("POST", "/v1/cluster/finalize")
        c.sql("UNDROP TABLE undropped")
        tool(THIS, "restore", "--from")
        if CONTROL:
            c.insist("POST", "/v1/cluster/finalize")
        forbidden = {}
        for table in ("undropped", "restored"):
            c.call("DELETE", f"/v1/tables/{table}/batches/p/2")
            forbidden[table] = c.rows(f"SELECT * FROM {table} WHERE kwh < 0")
        demand(not any(forbidden.values()), f"these rows count in spite of CHECK (kwh >= 0): {forbidden}")
