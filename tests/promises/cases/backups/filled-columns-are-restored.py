"""P40, P54: a backup's files have the values of filled columns and not the old ones, and its batches keep their identities.

The restored table is backed up and restored once more. CONTROL=1 fills no column.
"""
import duckdb

from _backups import CONTROL, must
from lab import Cluster, case, demand

BODIES = ["k,mail,n\n1,secret,1\n2,,2\n", "k,mail,n\n2,x,20\n3,y,\n", "k,mail,n,q\n3,z,4.5,\n"]
CHANGES = ["ALTER mail TYPE TEXT USING md5(mail)", "ALTER n TYPE DECIMAL(9,2), ADD q INT DEFAULT 7"]
TABLES = {"plain": "", "keyed": "PRIMARY KEY"}


def tables(c):
    return [c.rows(f"SELECT * FROM {table} ORDER BY 1, 2") for table in TABLES]


@case
def _():
    with Cluster(1) as c, Cluster(1) as second, Cluster(1) as third:
        for table, key in TABLES.items():
            c.sql(f"CREATE TABLE {table} (k INT {key}, mail TEXT, n {'DECIMAL(9,2), q INT' if CONTROL else 'INT'})")
            for seq, body in enumerate(BODIES):
                c.save(table, "p", seq, body)
                must(c, "backup", "--to", c.folder / "nightly", "--keep-days", 0)
                for change in [] if CONTROL else CHANGES[seq:seq + 1]:
                    c.sql(f"ALTER TABLE {table} {change}")
        files = f"read_parquet('{c.folder}/nightly/tables/plain/*.parquet', union_by_name = true)"
        read = [list(row) for row in duckdb.sql(f"SELECT k, mail, n::text, q FROM {files} ORDER BY 1, 2").fetchall()]
        demand(read == tables(c)[0], f"the files have {read}, and the table {tables(c)[0]}")
        demand(CONTROL or "secret" not in str(duckdb.sql(f"FROM {files}").fetchall()), "the files have an old value")
        must(second, "restore", "--from", c.folder / "nightly")
        must(second, "backup", "--to", second.folder / "nightly")
        must(third, "restore", "--from", second.folder / "nightly")
        for copy in (second, third):
            demand(tables(copy) == tables(c), f"the copy has {tables(copy)}, and the source {tables(c)}")
            replies = [copy.save(table, "p", seq, body) for table in TABLES for seq, body in enumerate(BODIES)]
            demand(all(it["duplicate"] for it in replies), f"replays get {replies}")
        for it in (c, second, third):
            for table in TABLES:
                it.insist("DELETE", f"/v1/tables/{table}/batches/p/1")
                it.save(table, "p", 9, "k\n9\n")
        demand(tables(second) == tables(third) == tables(c), f"after a retraction the copy has {tables(third)}, and the source {tables(c)}")
