"""D49, D42: `kafka` keeps trying while the cluster is away, and `load` survives a gateway's failure, also behind a proxy.

The gateway behind the proxy is killed, and started again. CONTROL=1 has the proxy hang up where it would answer with a 502.
"""
# Nightly: it needs Kafka.
import pathlib
import sys
import time

import lab
from _proxy import proxy
from lab import Cluster, case, demand, until

sys.path.append(str(pathlib.Path(lab.__file__).parent / "cases" / "tools"))
from _kafka import Kafka  # noqa: E402
from _tools import CONTROL, count, tool  # noqa: E402


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.sql("CREATE TABLE u (n INT)")
        (file := c.folder / "f.csv").write_text("n\n1\n")
        url, kafka = proxy(c), Kafka(c)
        consumer = kafka.consumer(url=url)
        kafka.send('{"n": 1}')
        assert until(lambda: count(c, "t") == 1, 30)
        c.kill("n0")
        kafka.send('{"n": 2}')
        code, said = tool(c, "load", "u", file, url=f"{url},http://{c.nodes['n1']['http']}")
        time.sleep(3)
        c.start("n0")
        assert c.healthy()
        until(lambda: consumer.poll() is not None or count(c, "t") == 2, 30)
        demand(consumer.poll() is None and count(c, "t") == 2 and code == 0,
               f"the consumer exited with {consumer.poll()} at {count(c, 't')} of 2 records, and a load with a second URL with {code}: {said}")
