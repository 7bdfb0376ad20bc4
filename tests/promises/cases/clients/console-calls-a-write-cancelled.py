"""P36: a write whose outcome is unknown is called so. After any other error it never takes effect."""
# Nightly: it needs a browser.
import time

from _console import CONTROL, Console
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        with Console(c) as page:
            for n in range(40):
                page.start(f"INSERT INTO t VALUES ({n})")
                time.sleep(n / 1000)
                if not CONTROL:
                    page.value("document.getElementById('cancel').hidden || document.getElementById('cancel').click()")
                if page.shown() == "cancelled":
                    is_saved = until(lambda: c.rows(f"SELECT n FROM t WHERE n = {n}"), 0.5)
                    demand(not is_saved, f'the console said "cancelled" and no more, and the INSERT of {n} has taken effect')
