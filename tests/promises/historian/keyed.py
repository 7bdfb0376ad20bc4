"""The tables with primary keys, and the queries of them. Values are integers, as in rows.py.

Meters come in cohorts, and two new cohorts begin every few seconds, so there are ever new keys to claim and to look up.
SQL writes only to the odd cohorts. One whose outcome is unknown leaves its meter unjudged, and the even cohorts stay exact.
"""
from .rows import RETENTION_S, literal, typed

KEYS = {
    "versioned": ("meter", "ts"),
    "latest": ("meter", "ts"),
    "registry": ("meter",),
    "collected": ("meter", "ts"),  # has no DELETE, after which most batches that are given up could not be saved again
    "recent": ("meter", "ts"),     # expires
    "keyless": (),                 # is there for its lookups
}
OPTIONS = {"versioned": ", version_column = 'version'", "recent": f", retention = '{RETENTION_S} seconds'"}
EDITED = ("versioned", "latest", "registry")
EDITORS = [f"editor_{n}" for n in range(3)]  # Each has a table of its name, whose listing tells at which snapshot a transaction committed.
COLUMNS = ("meter", "ts", "cohort", "odd", "district", "version", "b", "i", "was", "kwh")  # SQL notes in `was` the tag of the row that it read.
SCHEMA = "meter BIGINT NOT NULL, ts TIMESTAMP NOT NULL, cohort INT, odd INT, district TEXT, version INT, b BIGINT, i INT, was BIGINT, kwh DECIMAL(12,3)"
METERS_OF_A_COHORT = 12
VIEW = {"where": [], "keys": ["cohort", "district"], "measures": ["count", "sum", "max"]}
EVERY_ROW = {"where": []}


def declarations():
    yield from (f"CREATE TABLE IF NOT EXISTS {editor} (n INT)" for editor in EDITORS)
    for table, key in KEYS.items():
        constraint = f", PRIMARY KEY ({', '.join(key)})" if key else ""
        yield f"CREATE TABLE IF NOT EXISTS {table} ({SCHEMA}{constraint}) WITH (time_column = 'ts', cluster_by = 'district'{OPTIONS.get(table, '')})"
        yield f"CREATE MATERIALIZED VIEW IF NOT EXISTS {table}_view AS {sql_of(table, VIEW)}"


def condition_of(where):
    return " AND ".join(f"{column} {operator} {literal(typed(column, number))}" for column, operator, number in where) or "true"


def outputs_of(query):
    """The columns in whose units the answer's are."""
    return [*query["keys"], *("count" if measure == "count" else "kwh" for measure in query["measures"])] if "keys" in query else COLUMNS


def sql_of(table, query):
    if query.get("names_the_view"):
        return f"SELECT * FROM {table}_view"
    where = f" WHERE {condition_of(query['where'])}" if query["where"] else ""
    if "keys" not in query:
        return f"SELECT {', '.join(COLUMNS)} FROM {table}{where}"
    keys = ", ".join(query["keys"])
    measures = ", ".join(f"{measure}({'*' if measure == 'count' else 'kwh'}) AS the_{measure}" for measure in query["measures"])
    return f"SELECT {keys}, {measures} FROM {table}{where} GROUP BY {keys}"


def csv_of(rows):
    lines = [COLUMNS] + [["" if (value := typed(*cell)) is None else str(value) for cell in zip(COLUMNS, row)] for row in rows]
    return "".join(",".join(line) + "\n" for line in lines)
