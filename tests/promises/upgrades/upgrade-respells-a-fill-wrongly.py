"""P40, P65: a column that 0.6 has retyped by `ANY` or `ALL` has the same values after the upgrade.

EARLIER names the binary of f9352a16. CONTROL=1 writes the same values by an UPDATE.
"""
from _releases import CONTROL, EARLIER, upgrade, use
from lab import Cluster, case, demand

VALUES = [
    "(n, m) = ANY (ARRAY[(1, 2), (3, 4)])",
    "(n, m) <> ALL (ARRAY[(1, 2), (3, 4)])",
    "'10' > ALL ((ARRAY[n, '9']))",
    "n::float8 - 1 = ANY (ARRAY[1e-40]::numeric[])",
    "n = ANY ('{1,1e-40}'::numeric[])",
    "n + 1e-40::numeric",
]


def answers(c):
    bodies = (c.ask(f"SELECT note FROM t{nth}")[1] for nth in range(len(VALUES)))
    return [body.get("rows") or body["error"]["message"] for body in bodies]


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        for nth, value in enumerate(VALUES):
            c.sql(f"CREATE TABLE t{nth} (n INT, m INT, note TEXT)")
            c.save(f"t{nth}", "p", 0, "n,m,note\n1,,x\n")
            c.sql(f"UPDATE t{nth} SET note = ({value})::text" if CONTROL else f"ALTER TABLE t{nth} ALTER note TYPE TEXT USING ({value})::text")
        before = answers(c)
        upgrade(c)
        changed = [f"{value} had {old}, and now gives {new}" for value, old, new in zip(VALUES, before, answers(c)) if old != new]
        demand(not changed, "; ".join(changed))
