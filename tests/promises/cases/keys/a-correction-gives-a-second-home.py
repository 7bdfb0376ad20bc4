"""A collector keeps its one home though its batches correct readings of other districts, and an editor is sent to a gateway.

CONTROL=1 leaves out the corrections and the editor.
"""
import os
import time

from lab import Cluster, case, demand

CONTROL, COLLECTORS = bool(os.environ.get("CONTROL")), 12


@case
def _():
    with Cluster(12) as c:
        c.sql("CREATE TABLE t (meter INT NOT NULL, district INT, ts TIMESTAMP NOT NULL, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', cluster_by = 'district')")
        c.healthy()

        def send(producer, seq, rows, node="n0"):
            """The node that the reply names."""
            body = "meter,district,ts\n" + "".join(f"{meter},{meter // 100},2024-01-01 0{hour}:00:00\n" for meter, hour in rows)
            connection = c.connection(node, 35)
            connection.request("PUT", f"/v1/tables/t/batches/{producer}/{seq}", body, {"Content-Type": "text/csv"})
            reply = connection.getresponse()
            assert reply.status == 200, reply.read()
            return next(node for node, it in c.nodes.items() if f"//{it['http']}/" in reply.headers["Tallyfold-Home"])

        def report(nth, hour, corrects):
            return send(f"c{nth}", hour, [(100 * nth + it, hour) for it in range(50)] + [(100 * ((nth + 1) % COLLECTORS), 0)] * corrects)

        # A gateway names itself until it has learned a home's address, for which a reply waits only 50 ms.
        for nth in range(COLLECTORS):
            report(nth, 0, False)
        time.sleep(2)
        first = {nth: report(nth, 0, False) for nth in range(COLLECTORS)}
        for hour in 1, 2:
            later = {nth: report(nth, hour, not CONTROL) for nth in reversed(first)}
            demand(later == first, f"the collectors were sent to {first}, and then to {later}")
        if CONTROL:
            return
        gateways = {it["id"] for it in c.state()["nodes"] if "gateway" in it["roles"]}
        editor = send("editor", 1, [(100 * nth + 1, 0) for nth in range(COLLECTORS)], "n1")
        demand(editor in gateways, f"the editor was sent to {editor}")
