"""Schemas, defaults, checks, dropped columns, comments and indexes hold for batches and their retries, and outlast a restore."""
from _tools import must

from lab import Cluster, case, demand

BATCH = "meter,kwh,note\n1,1.5,a\n2,-1,b\n"
STATEMENTS = """
CREATE VIEW billing.totals AS SELECT sum(kwh) FROM billing.first;
ALTER TABLE billing.first RENAME TO runs;
ALTER TABLE billing.runs DROP note;
ALTER TABLE billing.runs ALTER meter TYPE BIGINT;
ALTER TABLE billing.runs ADD starts TIME NOT NULL DEFAULT '6:30', ALTER source SET DEFAULT 'mdm';
DELETE FROM billing.runs WHERE kwh < 0;
ALTER TABLE billing.runs ADD CHECK (kwh >= 0);
CREATE MATERIALIZED VIEW billing.by_source AS SELECT source, count(*) FROM billing.runs GROUP BY 1;
CREATE MATERIALIZED VIEW billing.joined AS SELECT * FROM billing.totals, billing.by_source;
CREATE INDEX ON billing.runs (meter);
COMMENT ON SCHEMA billing IS 'money';
COMMENT ON COLUMN billing.runs.meter IS 'its number';
CREATE TEMP TABLE scratch AS SELECT 1 AS n"""
QUERIES = [
    "SELECT * FROM billing.runs ORDER BY 1", "SELECT * FROM billing.joined", "SELECT indexdef FROM pg_indexes",
    "SELECT objsubid, description FROM pg_description ORDER BY 1", "SELECT schemaname, matviewname FROM pg_matviews ORDER BY 2",
    "SELECT column_name, data_type, column_default, is_nullable FROM information_schema.columns WHERE table_name = 'runs' ORDER BY ordinal_position",
]


def holds_batches_to_the_rules(c):
    demand(c.save("billing.runs", "p", 1, BATCH)["duplicate"], "a retry from before the changes is no duplicate")
    for body in ["meter,kwh\n5,-2\n", "meter,starts\n5,\n", "meter,starts\n5,noon\n", "meter,note\n5,a\n"]:
        for node in ["n0", "n4"]:
            status, reply = c.call("PUT", "/v1/tables/billing.runs/batches/p/9", body, node=node, content_type="text/csv")
            demand(status == 400, f"{body!r} gets {status} {reply}")


@case
def main():
    with Cluster(6) as first, Cluster(6) as second:
        db = first.pg()
        db.execute("CREATE SCHEMA billing; CREATE TABLE billing.first (meter INT, kwh DECIMAL(9,1), note TEXT NOT NULL, source TEXT DEFAULT 'ami')")
        first.save("billing.first", "p", 1, BATCH)
        for statement in STATEMENTS.split(";"):
            db.execute(statement)
        (first.folder / "more.csv").write_text("meter,kwh\n3,2\n")
        must(first, "load", "billing.runs", first.folder / "more.csv")
        holds_batches_to_the_rules(first)
        before = [first.rows(sql) for sql in QUERIES]
        demand([[str(value) for value in row] for row in before[0]] == [["1", "1.5", "ami", "06:30:00"], ["3", "2.0", "mdm", "06:30:00"]], before[0])
        must(first, "verify", "SELECT starts, sum(kwh), max(sum) FROM billing.runs, billing.totals GROUP BY 1")

        must(first, "backup", "--to", first.folder / "backup")
        said = must(second, "restore", "--from", first.folder / "backup")
        demand("scratch" not in said, f"a temporary table was backed up: {said}")
        after = [second.rows(sql) for sql in QUERIES]
        demand(after == before and all(before), f"{after} after the restore, and {before} before")
        holds_batches_to_the_rules(second)
