"""`--create` keeps a column of versions such as 2024.10.3 as text, as bb7305f1 does, or stops. CONTROL=1 has versions such as 24.10.3."""
from _outside import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        versions = [it[2:] if CONTROL else it for it in ("2024.10.3", "2024.1.2", "2025.2.1")]
        code, _ = tool(c, "load", "t", write(c, "meters.csv", "meter,firmware", *(f"{nth},{it}" for nth, it in enumerate(versions))), "--create")
        saved = versions if code else [it for [it] in c.rows("SELECT firmware FROM t ORDER BY meter")]
        demand(saved == versions, f"the versions {versions} are saved as {saved}")
