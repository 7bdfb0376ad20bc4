"""P21: a binary COPY takes a REAL for a REAL column that LIKE or AS has copied. CONTROL=1 declares it anew."""
import os

import psycopg
from lab import Broken, Cluster, case


@case
def _():
    with Cluster(1) as c, c.pg() as pg:
        pg.execute("CREATE TABLE t (volts REAL)")
        for nth, source in enumerate(["(volts REAL)"] if os.environ.get("CONTROL") else ["(LIKE t)", "AS SELECT * FROM t"]):
            pg.execute(f"CREATE TABLE staging{nth} {source}")
            try:
                with pg.cursor().copy(f"COPY staging{nth} FROM STDIN (FORMAT binary)") as copy:
                    copy.set_types(["float4"])
                    copy.write_row([1.5])
            except psycopg.Error as error:
                raise Broken(f"after CREATE TABLE {source}: {error}") from None
