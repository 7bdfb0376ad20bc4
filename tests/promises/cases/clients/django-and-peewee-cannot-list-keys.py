"""P21, D56: what Django, peewee and psql ask about keys is answered, and rightly. CONTROL=1 has no key."""
import os
import subprocess

import psycopg
from lab import Broken, Cluster, case, demand

DJANGO = """SELECT array(SELECT attname FROM unnest(c.conkey) WITH ORDINALITY cols(colid, arridx)
JOIN pg_attribute AS ca ON cols.colid = ca.attnum WHERE ca.attrelid = c.conrelid ORDER BY cols.arridx)
FROM pg_constraint AS c JOIN pg_class AS cl ON c.conrelid = cl.oid WHERE cl.relname = 'r'"""
PEEWEE_KEY = """SELECT a.attname FROM pg_catalog.pg_constraint AS c CROSS JOIN LATERAL generate_subscripts(c.conkey, 1) AS k
INNER JOIN pg_catalog.pg_attribute AS a ON (a.attrelid = c.conrelid AND a.attnum = c.conkey[k]) WHERE c.contype = 'p' ORDER BY k"""
PEEWEE_INDEXES = """SELECT ARRAY(SELECT pg_get_indexdef(idx.indexrelid, k + 1, TRUE) FROM generate_subscripts(idx.indoption, 1) AS k ORDER BY k)
FROM pg_catalog.pg_index AS idx ORDER BY idx.indisunique DESC"""


@case
def _():
    has_keys = not os.environ.get("CONTROL")
    with Cluster(1) as c, c.pg() as pg:
        pg.execute(f"CREATE TABLE r (kwh INT, ts TIMESTAMP, meter INT{', PRIMARY KEY (meter, ts)' * has_keys})")
        pg.execute("COMMENT ON TABLE r IS 'readings'" + "; CREATE INDEX by_kwh ON r (kwh, meter)" * has_keys)
        for tool, sql, rows in [
            ("Django", DJANGO, [(["meter", "ts"],)]),
            ("peewee", PEEWEE_KEY, [("meter",), ("ts",)]),
            ("peewee", PEEWEE_INDEXES, [(["meter", "ts"],), (["kwh", "meter"],)]),
        ]:
            try:
                found = pg.execute(sql).fetchall()
            except psycopg.Error as error:
                raise Broken(f"{tool}'s query fails: {error.diag.message_primary}") from None
            demand(found == rows * has_keys, f"{tool} finds {found}")
        for command in [r"\dd", r"\dD", r"\dA+"]:
            done = subprocess.run(["psql", "-X", f"postgresql://{c.nodes['n0']['pg']}", "-c", command], capture_output=True, text=True)
            demand(done.returncode == 0, f"{command} fails: {done.stderr[:80]!r}")
