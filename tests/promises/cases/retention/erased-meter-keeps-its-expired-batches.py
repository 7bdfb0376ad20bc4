"""P32, sql.md: any DELETE has the expired rows erased that younger ones keep on the disk, also if their batch has expired whole.

A former customer is deleted from a table, and from its lasting view. CONTROL=1 gives the old batch a young row of another meter.
"""
# Nightly: a busy machine can miss one of its deadlines.
import contextlib
import datetime
import os
import secrets

from lab import Cluster, case, demand, until


def files_with(c, text):
    for path in c.folder.glob("*/data/**/*"):
        with contextlib.suppress(OSError):
            if text.encode() in path.read_bytes():
                yield str(path.relative_to(c.folder))


@case
def _():
    today, meter = datetime.datetime.now(datetime.UTC).date(), secrets.token_urlsafe(12)
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (meter TEXT, day DATE, PRIMARY KEY (meter, day)) WITH (time_column = 'day')")
        c.sql("CREATE MATERIALIZED VIEW kept WITH (retention = 'forever') AS SELECT meter, count(*) FROM t GROUP BY 1")
        c.save("t", "p", 0, f"meter,day\n{meter},{today - datetime.timedelta(20)}\n" + f"a,{today}\n" * bool(os.environ.get("CONTROL")))
        c.save("t", "p", 1, f"meter,day\nb,{today}\n")
        c.sql("ALTER TABLE t SET (retention = '10 days')")
        assert until(lambda: not c.rows(f"SELECT 1 FROM t WHERE meter = '{meter}'"), 60)
        assert [c.sql(f"DELETE FROM {name} WHERE meter = '{meter}'")["rows_affected"] for name in ("t", "kept")] == [0, 1]
        assert until(lambda: c.rows("SELECT bool_and(done) FROM system.erasures") == [[True]], 60)
        demand(until(lambda: not any(files_with(c, meter)), 10), f"all erasures are done, and the meter is still in {list(files_with(c, meter))}")
