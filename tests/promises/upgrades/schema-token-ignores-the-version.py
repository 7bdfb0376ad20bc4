"""P59, P65, P6: amid an upgrade, a token for 'raw.*' is refused, or means the same at every node, and no rename leads into its reach.

EARLIER is the binary of release 0.5. CONTROL=1 lists the tables by name.
"""
import os

from cases.regions._regions import CONTROL, Sites
from lab import BINARY, case, demand


@case
def _():
    with Sites(3, "--secure", binary=os.path.realpath(os.environ["EARLIER"])) as c:
        for sql in ["CREATE SCHEMA raw", "CREATE SCHEMA staff", "CREATE TABLE raw.readings (n INT)", "CREATE TABLE staff.pay AS SELECT 777 AS n"]:
            c.sql(sql)
        c.kill("n0")
        c.binaries["n0"] = BINARY
        c.start("n0")
        assert c.healthy()
        status, reply = c.call("POST", "/v1/tokens", {"name": "collectors", "rights": ["read", "write"], "tables": ["raw.readings", "raw.pay"] if CONTROL else ["raw.*"]})
        if status != 200:
            assert reply["error"]["code"] == "unsupported", reply
            return
        saves = {node: c.call("PUT", f"/v1/tables/raw.readings/batches/{node}/1", "n\n1\n", node=node, content_type="text/csv", token=reply["token"])[0] for node in c.nodes}
        renames = {node: c.ask("ALTER TABLE staff.pay RENAME TO raw.pay", node)[0] for node in ("n0", "n1")}
        rows = c.ask("SELECT * FROM raw.pay", token=reply["token"])[1].get("rows")
        demand(not rows and 403 not in saves.values(), f"the token's batches get {saves}, the rename gets {renames}, and the token then reads {rows}")
