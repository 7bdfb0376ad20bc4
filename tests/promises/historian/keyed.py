"""The tables with primary keys, and the queries of them. Values are integers, as in rows.py.

Meters come in cohorts, and two new cohorts begin every few seconds, so there are ever new keys to claim and to look up.
SQL writes only to the odd cohorts. One whose outcome is unknown leaves its meter unjudged, and the even cohorts stay exact.
"""
from .rows import literal, typed

KEYS = {"versioned": ("meter", "ts"), "latest": ("meter", "ts"), "registry": ("meter",), "keyless": ()}  # The last is there for its lookups.
COLUMNS = ("meter", "ts", "cohort", "odd", "district", "version", "b", "i", "was", "kwh")  # SQL notes in `was` the tag of the row that it read.
SCHEMA = "meter BIGINT NOT NULL, ts TIMESTAMP NOT NULL, cohort INT, odd INT, district TEXT, version INT, b BIGINT, i INT, was BIGINT, kwh DECIMAL(12,3)"
METERS_OF_A_COHORT = 12
VIEW = {"where": [], "keys": ["cohort", "district"], "measures": ["count", "sum", "max"]}
EVERY_ROW = {"where": []}


def declarations():
    for table, key in KEYS.items():
        constraint = f", PRIMARY KEY ({', '.join(key)})" if key else ""
        version = ", version_column = 'version'" if table == "versioned" else ""
        yield f"CREATE TABLE IF NOT EXISTS {table} ({SCHEMA}{constraint}) WITH (time_column = 'ts', cluster_by = 'district'{version})"
        yield f"CREATE MATERIALIZED VIEW IF NOT EXISTS {table}_view AS {sql_of(table, VIEW)}"


def removals():
    for table in KEYS:
        yield f"DROP MATERIALIZED VIEW IF EXISTS {table}_view"
        yield f"DROP TABLE IF EXISTS {table} PURGE"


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
