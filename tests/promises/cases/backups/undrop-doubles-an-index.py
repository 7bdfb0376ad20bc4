"""P54, D66: a backup restores into an empty cluster, also if `UNDROP` has brought back a table whose index's name
was used again meanwhile. CONTROL=1 gives the second index another name."""
from _backups import CONTROL, must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, Cluster(1) as empty:
        c.sql("CREATE TABLE readings (ts TIMESTAMP, kwh INT) WITH (time_column = 'ts', retention = '35 days')")
        c.sql("CREATE MATERIALIZED VIEW total WITH (retention = '10 years') AS SELECT sum(kwh) FROM readings")
        c.sql("CREATE TABLE meters (id INT)")
        c.sql("CREATE INDEX by_id ON meters (id)")
        c.sql("DROP TABLE meters")
        c.sql("CREATE TABLE meters (id INT)")
        c.sql(f"CREATE INDEX {'other' if CONTROL else 'by_id'} ON meters (id)")
        c.sql("ALTER TABLE meters RENAME TO meters_new")
        if c.ask("UNDROP TABLE meters")[0] == 409:
            return
        must(c, "backup", "--to", c.folder / "backup")
        must(c, "restore", "--check", "--from", c.folder / "backup")
        code, said = tool(empty, "restore", "--from", c.folder / "backup", seconds=150)
        specs = [it["spec"] for it in empty.insist("GET", "/v1/backup")["manifest"]["tables"]]
        retention = {it["name"]: it["retention"] for it in specs}.get("readings")
        demand(code == 0 and retention, f"readings has the retention {retention}, and the restore exits with {code}: {said[-160:]}")
