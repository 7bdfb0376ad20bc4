"""P20: past an erased meter, a look back is answered however it names other meters. CONTROL=1 erases nothing."""
import os

from _pairs import await_erasures

from lab import Cluster, case, demand

OTHERS = ["(meter, x) IN ((8, 1), (9, 2))", "meter IN (8, NULL)", "meter IN (1, 2, 3, 4, 8, NULL)", "meter = 8 AND x = 1 OR meter = 9 AND x = 2",
          "(meter, x) IN ((1, 1), (2, 2), (3, 1), (4, 2), (5, 1))"]


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        for table, options in [("plain", ""), ("clustered", "WITH (cluster_by = 'meter')")]:
            c.sql(f"CREATE TABLE {table} (meter INT, x INT) {options}")
            c.save(table, "p", 1, "meter,x\n" + "".join(f"{meter},{x}\n" for meter in range(10) for x in (1, 2)))
            then = {test: c.sql(f"SELECT count(*) FROM {table} WHERE {test}") for test in [*OTHERS, "(meter, x) IN ((8, 1), (7, 2))", "meter = 8 OR x = 2"]}
            if not os.environ.get("CONTROL"):
                c.sql(f"DELETE FROM {table} WHERE meter = 7")
                await_erasures(c)
            for test, answer in then.items():
                status, body = c.ask(f"SELECT count(*) FROM {table} WHERE {test}", as_of=answer["snapshot"])
                demand(body.get("rows") == answer["rows"] or status == 410 and test not in OTHERS, f"{table}: {test} gets {status} {body}")
