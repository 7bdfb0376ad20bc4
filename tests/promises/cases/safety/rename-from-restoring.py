"""P59, X35: no rename brings a table within reach of a token that was made for another, whatever the table is called."""
from _safety import CONTROL, token
from lab import Cluster, case, demand


@case
def _():
    hidden = "costs" if CONTROL else "restoring_costs"
    with Cluster(1, "--secure") as c:
        limited = token(c, "partner", ["read"], ["shown"])
        # A cluster may refuse the name or the rename.
        for sql in (f"CREATE TABLE {hidden} (x INT)", f"INSERT INTO {hidden} VALUES (987654)", f"ALTER TABLE {hidden} RENAME TO shown"):
            c.ask(sql)
        answer = c.ask("SELECT x FROM shown", token=limited)
        demand("987654" not in str(answer), f"a token that was made for another table read {hidden}: {answer[1].get('rows')}")
