"""D10: a large UPDATE works in bounded memory, if it gives narrow rows a long text, and if a batch's long rows lie side by side.
CONTROL=1 has short texts."""
# Nightly: it takes longer than a few seconds.
import os

from lab import Cluster, case, demand

LENGTH = 10 if os.environ.get("CONTROL") else 1000


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE narrow (meter INT, note TEXT)")
        c.save("narrow", "p", 1, "meter\n" + "".join(f"{meter}\n" for meter in range(400_000)))
        c.sql("CREATE TABLE uneven (meter INT, note TEXT)")
        c.save("uneven", "p", 1, "meter,note\n" + "".join(f"{meter},{'x' * 400 * LENGTH if meter < 100 else ''}\n" for meter in range(100_000)))
        replies = {sql: c.ask(sql) for sql in (f"UPDATE narrow SET note = repeat('x', {LENGTH}) || meter", "UPDATE uneven SET meter = meter + 1")}
        failed = {sql: reply for sql, reply in replies.items() if reply[0] != 200}
        demand(not failed, failed)
