"""P55: a consumer with `--stop-at-end` that is told to stop before it has saved the topic does not exit with 0."""
import socket
import subprocess

from _tools import command
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        broker = socket.create_server(("127.0.0.1", 0))
        job = subprocess.Popen(command(c, "kafka", f"--brokers=127.0.0.1:{broker.getsockname()[1]}", "--topic=t", "--table=t", "--stop-at-end"))
        with broker.accept()[0]:
            job.terminate()
            demand(job.wait() != 0, "it exits with 0, and has never reached a broker")
