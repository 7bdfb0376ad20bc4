"""P40, P65, D14: the values that `ALTER COLUMN … USING` gave a column under 0.6 are the same after the upgrade, and can be backed up.

Such a value is computed on reading, from the text of the `USING`. This release types some texts otherwise, or not at all.
EARLIER names the binary of f9352a16. CONTROL=1 writes the same values by an UPDATE.
"""
from _releases import CONTROL, EARLIER, upgrade, use
from cases.backups._backups import tool
from lab import Cluster, case, demand

VALUES = {"days": "time_bucket('1 day', ts, origin => 'Europe/Zurich')::text", "flags": "((n, n) < ALL (ARRAY[(1, NULL::int)]))::text"}


def answers(c):
    return {table: (body := c.ask(f"SELECT note FROM {table}")[1]).get("rows") or body["error"]["message"] for table in VALUES}


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        for table, value in VALUES.items():
            c.sql(f"CREATE TABLE {table} (ts TIMESTAMP, n INT, note TEXT)")
            c.save(table, "p", 0, "ts,n,note\n2026-01-01 23:30:00Z,1,x\n")
            c.sql(f"UPDATE {table} SET note = {value}" if CONTROL else f"ALTER TABLE {table} ALTER note TYPE TEXT USING {value}")
        before = answers(c)
        upgrade(c)
        after, (code, said) = answers(c), tool(c, "backup", "--to", c.folder / "nightly")
        demand(after == before and code == 0, f"the columns had {before}, and now give {after}. A backup exits with {code}: {said[-200:]}")
