"""D56: the query that Alembic's autogenerate sends for each SERIAL column is answered. CONTROL=1 has no view."""
import os
import re

import psycopg
from lab import Broken, Cluster, case

OWNER = """select c.relname, a.attname from pg_class as c join pg_depend d on d.objid=c.oid and d.classid='pg_class'::regclass
and d.refclassid='pg_class'::regclass join pg_class t on t.oid=d.refobjid
join pg_attribute a on a.attrelid=t.oid and a.attnum=d.refobjsubid where c.relkind='S' and c.oid=cast(%s as regclass)"""


@case
def _():
    with Cluster(1) as c, c.pg() as pg:
        pg.execute("CREATE TABLE visits (id SERIAL PRIMARY KEY)")
        if not os.environ.get("CONTROL"):
            pg.execute("CREATE VIEW v AS SELECT id FROM visits")
        default, = pg.execute("SELECT column_default FROM information_schema.columns WHERE table_name = 'visits'").fetchone()
        for sequence in re.findall(r"nextval\('(.+?)'::regclass\)", default or ""):
            try:
                pg.execute(OWNER, [sequence])
            except psycopg.Error as error:
                raise Broken(f"the search for the owner of {sequence} fails: {error.diag.message_primary}") from None
