"""The tables whose views outlive their rows, one for each way to expire. They have the columns of those in keyed.py.

Each row has a number `i` of its own, which an UPDATE keeps. A fine view has a group for each row, and so shows its fate. A coarse one has states that must be merged.
"""
from .keyed import SCHEMA, condition_of
from .rows import RETENTION_S

LASTING_TABLES = {"by_batch": ("", ""), "by_row": ("", ", expiry = 'row'"), "by_key": (", PRIMARY KEY (meter, ts)", ", version_column = 'version'")}
FINE_KEYS = ("meter", "ts", "cohort", "b", "i")
FINE = f"SELECT {', '.join(FINE_KEYS)}, count(*) AS n, sum(kwh) AS total FROM {{table}} WHERE {{where}} GROUP BY 1, 2, 3, 4, 5"
COARSE = ("SELECT cohort, district, count(*) AS n, sum(kwh) AS total, count(DISTINCT meter) AS meters, percentile_disc(0.5) WITHIN GROUP (ORDER BY kwh) AS median "
          "FROM {table} GROUP BY 1, 2")
MEASURES = ("count", "kwh", "count", "kwh")
SOURCES = {  # name: the query, and the columns in whose units the answer's are
    "table": (FINE, (*FINE_KEYS, "count", "kwh")),
    "fine": ("SELECT * FROM {table}_fine WHERE {where}", (*FINE_KEYS, "count", "kwh")),
    "coarse": ("SELECT * FROM {table}_coarse WHERE {where}", ("cohort", "district", *MEASURES)),
    "merged": ("SELECT cohort, merged(n), merged(total), merged(meters), merged(median) FROM {table}_coarse WHERE {where} GROUP BY 1", ("cohort", *MEASURES)),
}


def declarations():
    for table, (constraint, options) in LASTING_TABLES.items():
        yield f"CREATE TABLE IF NOT EXISTS {table} ({SCHEMA}{constraint}) WITH (time_column = 'ts', cluster_by = 'district', retention = '{RETENTION_S} seconds'{options})"
        yield f"CREATE MATERIALIZED VIEW IF NOT EXISTS {table}_fine WITH (retention = '10 years') AS {FINE.format(table=table, where='kwh >= 0')}"
        yield f"CREATE MATERIALIZED VIEW IF NOT EXISTS {table}_coarse WITH (retention = 'forever') AS {COARSE.format(table=table)}"


def purges():
    for table in LASTING_TABLES:
        yield from (f"DROP MATERIALIZED VIEW IF EXISTS {table}_{view} PURGE" for view in ("fine", "coarse"))
        yield f"DROP TABLE IF EXISTS {table} PURGE"


def sql_of(table, source, where):
    return SOURCES[source][0].format(table=table, where=condition_of(where))
