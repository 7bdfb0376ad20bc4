"""P54, D93: a batch is restored however much later defaults have added to it, also if that is less than 256 MiB, or no text.

CONTROL=1 adds the same columns without defaults.
"""
# Nightly: it takes longer than a few seconds.
from cases.backups._backups import CONTROL, must, tool
from lab import Cluster, case, demand

ADDED = {"texts": [f"note TEXT DEFAULT '{'n' * 200}'"], "numbers": [f"c{nth} DECIMAL(12,3) DEFAULT 0" for nth in range(12)]}


@case
def _():
    with Cluster(3) as c:
        failures = []
        for table, columns in ADDED.items():
            c.sql(f"CREATE TABLE {table} (k INT, v INT)")
            c.save(table, "p", 0, "k,v\n" + "".join(f"{k},1\n" for k in range(1_000_000)))
            c.sql(f"ALTER TABLE {table} " + ", ".join(f"ADD COLUMN {it.split(' DEFAULT')[0] if CONTROL else it}" for it in columns))
            must(c, "backup", "--to", c.folder / table)
            c.sql(f"DROP TABLE {table} PURGE")
            code, said = tool(c, "restore", "--from", c.folder / table)
            failures += [f"{table}: {said[-170:]}"] if code else []
            c.ask(f"DROP TABLE {table} PURGE")
        demand(not failures, f"the restore fails for {failures}")
