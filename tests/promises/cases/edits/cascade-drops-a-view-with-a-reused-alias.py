"""D15: dropping a column leaves a view that never read it, also if the view uses one alias twice. CONTROL=1 uses two aliases."""
import os

from lab import Cluster, case, demand


@case
def _():
    second = "b" if os.environ.get("CONTROL") else "a"
    with Cluster(1) as c:
        c.sql("CREATE TABLE live (kwh INT, total INT)")
        c.sql("CREATE TABLE archive (total INT)")
        c.sql("INSERT INTO live VALUES (1, 2)")
        c.sql(f"CREATE VIEW energies AS SELECT a.kwh FROM live a UNION ALL SELECT {second}.total FROM archive {second}")
        c.sql("ALTER TABLE live RENAME kwh TO energy")
        c.sql("ALTER TABLE live DROP total CASCADE")
        status, answer = c.ask("SELECT * FROM energies")
        demand(status == 200 and answer["rows"] == [[1]], f"the view gives {status} {answer}")
