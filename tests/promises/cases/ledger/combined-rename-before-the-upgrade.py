"""P20: a look back to before the upgrade does not give another table's rows, though its rename also added a column.

CONTROL=1 looks at the newest snapshot instead.
"""

from _ledger import CONTROL
from _upgrade import GOLDEN, stop_on
from lab import Cluster, case, demand


@case
def _() -> None:
    with Cluster(1) as c:
        stop_on(c, "golden-3/renamed/data")
        c.cli("up")
        newest = c.sql("SELECT v FROM prices")["snapshot"]
        as_of, rows = (newest, [[2]]) if CONTROL else (int((GOLDEN / "golden-3/renamed/as-of").read_text()), [[1]])
        status, answer = c.ask("SELECT v FROM prices", as_of=as_of)
        is_refused = status == 404 and not CONTROL
        demand(is_refused or answer.get("rows") == rows, f"prices had {rows}, and the answer is {answer.get('rows')}")
