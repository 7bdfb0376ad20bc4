"""P59, D2: a token that may only write cannot use up the numbers of a SERIAL column. CONTROL=1 names another producer."""
import pyarrow as pa
from _safety import CONTROL, arrow, token

from lab import Cluster, case, demand

PRODUCER, END = "tail" if CONTROL else "serial~0", (1 << 31) - 1
MOVES = [
    ("POST", f"offsets/{PRODUCER}", {"from": 0, "to": END}, "application/json"),
    ("PUT", f"batches/{PRODUCER}/{END}?from_offset=0", "id,n\n0,0\n", "text/csv"),
    ("PUT", f"offsets/{PRODUCER}?from=0&to={END}&rows_bytes=0&rejects_table=rejects", arrow(pa.table({"n": [0]})),
     "application/vnd.apache.arrow.stream"),
]


@case
def _():
    with Cluster(1, "--secure") as c:
        writer, faults = token(c, "meter", ["write"]), []
        c.sql("CREATE TABLE rejects (n BIGINT)")
        for nth, (method, path, body, content_type) in enumerate(MOVES):
            c.sql(f"CREATE TABLE t{nth} (id SERIAL, n INT)")
            status, reply = c.call(method, f"/v1/tables/t{nth}/{path}", body, content_type=content_type, token=writer)
            assert status in (200, 403), reply
            _, answer = c.ask(f"INSERT INTO t{nth} (n) VALUES (1) RETURNING id")
            if answer.get("rows") != [[1]]:
                faults.append(f"after {method} {path} an INSERT gives {answer}")
        demand(not faults, "; ".join(faults))
