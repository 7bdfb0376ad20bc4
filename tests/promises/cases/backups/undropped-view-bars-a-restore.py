"""P54, D66: a backup is restored whole, also if UNDROP has brought back a view whose schema was dropped meanwhile.

CONTROL=1 keeps the schema.
"""
from _backups import CONTROL, must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, Cluster(1) as empty:
        c.sql("CREATE TABLE t AS SELECT 7 AS wh")
        c.sql("CREATE SCHEMA regulatory_reporting")
        c.sql("CREATE MATERIALIZED VIEW regulatory_reporting.monthly_consumption_by_district_and_tariff_class AS SELECT sum(wh) FROM t")
        c.sql("DROP TABLE t CASCADE")
        if not CONTROL:
            c.sql("DROP SCHEMA regulatory_reporting")
        if c.ask("UNDROP TABLE t")[0] in (400, 409):
            c.sql("CREATE SCHEMA regulatory_reporting")
            c.sql("UNDROP TABLE t")
        c.sql("CREATE VIEW bill AS SELECT wh FROM t")
        must(c, "backup", "--to", c.folder / "nightly")
        must(c, "restore", "--check", "--from", c.folder / "nightly")
        code, said = [tool(empty, "restore", "--from", c.folder / "nightly") for _ in range(2)][-1]
        status, _ = empty.ask("SELECT wh FROM bill")
        demand(status == 200, f"another view gets a {status}, and the second restore exits with {code} too: {said}")
