"""P53, P54: large batches are restored with the same values, whatever defaults and new types came after them, and in any order."""
# Nightly: it takes longer than a few seconds.
from cases.backups._backups import must
from lab import Cluster, case, demand

NOTE = f"ADD COLUMN note TEXT NOT NULL DEFAULT '{'n' * 400}'"
CHANGES = {
    "widened": [NOTE, "ALTER v TYPE BIGINT", "ALTER v TYPE DECIMAL(20,1)", "ADD n INT DEFAULT 3 CHECK (n > 0)"],
    "rounded": [NOTE, "ALTER v TYPE BIGINT USING v / 10"],
    "mixed": ["ALTER w TYPE BIGINT", NOTE, "ALTER v TYPE BIGINT USING v + w", "DROP w", "ADD n INT DEFAULT 3"],
    "filled_first": ["ALTER v TYPE BIGINT USING v / 2", NOTE, "ALTER v TYPE DOUBLE PRECISION"],
    "widened_first": ["ALTER v TYPE BIGINT", NOTE],
    "retyped": [NOTE, "ALTER note TYPE TEXT USING note || k", "ALTER w TYPE TEXT"],
}
TABLES = {f"{name}_{kind}": (changes, key) for name, changes in CHANGES.items() for kind, key in [("plain", ""), ("keyed", "PRIMARY KEY")]}


def contents(c):
    totals = "SELECT count(*), count(v), sum(v), sum(k::bigint * v), sum(length(note)) FROM {}"
    return {table: [c.rows(totals.format(table)), c.rows(f"SELECT * FROM {table} WHERE k % 9001 = 0 OR k < 0 ORDER BY k")] for table in TABLES}


@case
def _():
    with Cluster(3) as c:
        for table, (changes, key) in TABLES.items():
            c.sql(f"CREATE TABLE {table} (k INT {key}, v INT, w INT)")
            c.save(table, "p", 0, "k,v,w\n-1,1,1\n")
            c.save(table, "p", 1, "k,v,w\n" + "".join(f"{k},{k % 97 or ''},{k % 5}\n" for k in range(100_000)))
            c.save(table, "p", 2, "k,v,w\n-2,2,2\n9001,5,5\n")
            for change in changes:
                c.sql(f"ALTER TABLE {table} {change}")
            c.sql(f"INSERT INTO {table} (k, v, note) VALUES (-3, 3, 'own')")
        for nth in range(2):
            before = contents(c)
            must(c, "backup", "--to", c.folder / f"backup{nth}")
            for table in TABLES:
                c.sql(f"DROP TABLE {table} PURGE")
            must(c, "restore", "--from", c.folder / f"backup{nth}")
            after = contents(c)
            demand(after == before, f"these tables differ: {[it for it in TABLES if after[it] != before[it]]}")
            for table in TABLES:
                c.sql(f"DELETE FROM {table} WHERE v IN (SELECT n FROM generate_series({nth * 3}, {nth * 3 + 2}) n)")
                demand(c.rows(f"SELECT count(*) FROM {table} WHERE v BETWEEN 0 AND {nth * 3 + 2}") == [[0]], f"a DELETE leaves rows in {table}")
