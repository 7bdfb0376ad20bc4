"""P21, X12: a list of sessions that lacks those of a gateway says so. CONTROL=1 pauses none."""
from lab import Cluster, case, demand
from _known import CONTROL

COUNT = "SELECT count(*) FROM system.sessions WHERE application_name = 'billing'"


@case
def _():
    with Cluster(3) as c, c.pg() as watcher, c.pg("n2", application_name="billing"):
        notices = []
        watcher.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        c.pause(*["n2"] * (not CONTROL))
        answer, [count] = c.sql(COUNT), watcher.execute(COUNT).fetchone()
        c.resume("n2")
        demand(answer["rows"] == [[1]] or answer.get("caveats"), f"a session is left out in silence: {answer['rows']}")
        demand(count == 1 or "gateways" in str(notices), f"a session is left out, with the notices {notices}")
