"""P53: a backup always finishes, also while a job purges each of its tables sooner than that can be written."""
import itertools

from _tools import CONTROL, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        turns = itertools.count(1)

        def job(body=b"table_name"):
            if b"table_name" in body:
                turn = next(turns)
                c.sql(f"CREATE TABLE s{turn} (n INT)")
                c.sql(f"INSERT INTO s{turn} VALUES (1)")
                c.sql(f"DROP TABLE IF EXISTS s{turn - 1} {'' if CONTROL else 'PURGE'}")
            return body
        job()
        code, said = tool(c, "backup", "--to", c.folder / "backup", url=relay(c, on_request=job))
        demand(code == 0, f"the backup gives up after {said.count('going on') + 1} snapshots: {said[said.rfind('error: '):]}")
