"""P59, P65, P6: a token for 'raw.*' means the same at every node, since no node of this release serves beside 0.5. Those that 0.5
has made for 'raw.*' and '*' gain no table by the upgrade, and are not listed like one for all.

EARLIER names the binary of bb7305f1. CONTROL=1 lists the tables by name.
"""
import subprocess

from _releases import CONTROL, EARLIER, THIS, try_start, use
from lab import Cluster, case, demand, until


@case
def _():
    use(EARLIER)
    with Cluster(3, "--secure") as c:
        def issue(name, *tables):
            return c.insist("POST", "/v1/tokens", {"name": name, "rights": ["read", "write"], "tables": tables})["token"]

        def reach(token):
            return {node: [it for it in ("raw.readings", "staff.pay", "t") if c.ask(f"SELECT * FROM {it}", node, token=token)[0] == 200] for node in c.nodes}

        for sql in ["CREATE SCHEMA raw", "CREATE SCHEMA staff", "CREATE TABLE raw.readings (n INT)", "CREATE TABLE staff.pay AS SELECT 777 AS n", "CREATE TABLE t (n INT)"]:
            c.sql(sql)
        whole = ["raw.readings", "raw.pay"] if CONTROL else ["raw.*"]
        stored = [issue("schema", *whole), issue("mixed", *whole, "staff.pay"), issue("public", "t" if CONTROL else "public.*"), issue("star", "t" if CONTROL else "*")]
        before = list(map(reach, stored))
        use(THIS)
        c.kill("n0")
        try_start(c, "n0")
        demand(until(lambda: "upgrade them together" in c.log("n0"), 30), "it does not say why it waits")
        status, _ = c.ask("SELECT * FROM raw.readings", "n0", token=stored[0])
        demand(status != 200, "it answers beside 0.5")

        for _ in range(2):
            c.kill(*c.nodes)
            try_start(c, *c.nodes)
            assert c.healthy()
            demand(list(map(reach, stored)) == before, f"the tokens reached {before}, and now {list(map(reach, stored))}")
            c.insist("POST", "/v1/cluster/finalize")
        secrets = ["--ca", c.folder / "certs/ca.pem", "--token", c.token, "--url", f"https://{c.nodes['n0']['http']}"]
        listed = subprocess.run([THIS, "token", "list", *secrets], capture_output=True, text=True, check=True).stdout
        demand("*" not in listed and all(line.count("\t") == 2 for line in listed.splitlines()), f"they are listed as {listed}")

        token = issue("collectors", *whole)
        saves = {node: c.call("PUT", f"/v1/tables/raw.readings/batches/{node}/1", "n\n1\n", node=node, content_type="text/csv", token=token)[0] for node in c.nodes}
        renames = {node: c.ask("ALTER TABLE staff.pay RENAME TO raw.pay", node)[0] for node in ("n0", "n1")}
        rows = c.ask("SELECT * FROM raw.pay", token=token)[1].get("rows")
        demand(not rows and 403 not in saves.values(), f"the token's batches get {saves}, the rename gets {renames}, and the token then reads {rows}")
