"""P40, P41, P54, P64: whatever is done to the catalog, or is refused, a view keeps its history, takes in the rows that expire later, and is restored so."""
# Nightly: it takes longer than a few seconds.
import subprocess

from _pairs import await_rows, expect, hours_ago

from lab import BINARY, Cluster, case

CHANGES = [
    "ALTER TABLE {t} ALTER kwh TYPE DECIMAL(20,4)", "ALTER TABLE {t} DROP note", "ALTER TABLE {t} DROP kwh CASCADE",
    "ALTER TABLE {t} RENAME kwh TO energy; ALTER TABLE {t} RENAME note TO kwh", "ALTER TABLE {t} RENAME TO u; ALTER TABLE {s}.u RENAME TO t",
    "DROP TABLE {t} CASCADE; UNDROP TABLE {t}", "DROP SCHEMA {s} CASCADE; CREATE SCHEMA {s}; UNDROP TABLE {t}",
    "DROP VIEW {v}; ALTER TABLE {t} RENAME kwh TO energy; UNDROP MATERIALIZED VIEW {v}",
    "DROP MATERIALIZED VIEW {v}; DROP TABLE {t}; UNDROP TABLE {t}; UNDROP MATERIALIZED VIEW {v}",
    "DROP TABLE {v}; CREATE OR REPLACE VIEW {v} AS SELECT 1; REFRESH MATERIALIZED VIEW {v}; UPDATE {v} SET meter = 2",
    "ALTER MATERIALIZED VIEW {v} RENAME TO w; ALTER TABLE {s}.w RENAME TO v",
]


def run(c, nth, statements):
    for sql in statements.split("; "):
        c.ask(sql.format(s=f"s{nth}", t=f"s{nth}.t", v=f"s{nth}.v"))


def expire(c, hours, left):
    for nth in range(len(CHANGES)):
        c.sql(f"ALTER TABLE s{nth}.t SET (retention = '{hours} hours')")
    for nth in range(len(CHANGES)):
        await_rows(c, f"SELECT count(*) FROM s{nth}.t", [[left]])


def check(c):
    for nth, change in enumerate(CHANGES):
        expect(c, f"SELECT * FROM s{nth}.v", [[1, 3, "7.007", 3]], f"after {change}")


@case
def _():
    with Cluster(3) as c, Cluster(1, "--base-port", "9000") as other:
        for nth in range(len(CHANGES)):
            run(c, nth, "CREATE SCHEMA {s}; CREATE TABLE {t} (note INT, meter INT, ts TIMESTAMP, kwh DECIMAL(12,3)) WITH (time_column = 'ts'); "
                "CREATE MATERIALIZED VIEW {v} WITH (retention = 'forever') AS SELECT meter, count(*), sum(kwh), count(DISTINCT kwh) AS kinds FROM {t} GROUP BY 1")
            for seq, (hours, kwh) in enumerate([(200, 1.001), (100, 2.002), (1, 4.004)]):
                c.save(f"s{nth}.t", "p", seq, f"note,meter,ts,kwh\n77,1,{hours_ago(hours)},{kwh}\n")
        expire(c, 150, left=2)
        for nth, change in enumerate(CHANGES):
            run(c, nth, change)
        expire(c, 50, left=1)
        check(c)
        for cluster, words in ((c, ["backup", "--to"]), (other, ["restore", "--from"])):
            subprocess.run([BINARY, *words, c.folder / "backup", "--url", f"http://{cluster.nodes['n0']['http']}"], check=True, capture_output=True)
        check(other)
