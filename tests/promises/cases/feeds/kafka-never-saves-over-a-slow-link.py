"""P55: a consumer with a backlog gets on, if its link to the cluster is sound and carries 16 Mbit/s."""
# Nightly: it needs a Kafka broker.
import json
import os
import socket
import subprocess
import threading
import time

from _feeds import CONTROL, count
from _kafka import CLIENT, INTO_T, Kafka, Producer
from _tools import command
from lab import Cluster, case, demand, until

BYTES_A_SECOND = 200e6 if CONTROL else 2e6


def slow_link(address):
    """The URL of a link whose connections share its rate towards the cluster, and a list with the bytes that it has carried."""
    listener, turn, carried = socket.create_server(("127.0.0.1", 0)), threading.Lock(), [0]

    def carry(source, target, is_slow):
        with source, target:
            try:
                while data := source.recv(65536):
                    if is_slow:
                        with turn:
                            carried[0] += len(data)
                            time.sleep(len(data) / BYTES_A_SECOND)
                    target.sendall(data)
                target.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection(address.rsplit(":", 1))
            for ends in (near, far, True), (far, near, False):
                threading.Thread(target=carry, args=ends, daemon=True).start()

    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}", carried


@case
def _():
    with Cluster(1) as c:
        Kafka(c)
        c.sql("CREATE TABLE t (meter INT, event TEXT)")
        producer = Producer(CLIENT)
        for meter in range(60_000):
            producer.produce("t", json.dumps({"meter": meter, "event": os.urandom(500).hex()}))
        producer.flush(60)
        url, carried = slow_link(c.nodes["n0"]["http"])
        # The default of a second does the same on a quiet machine.
        consumer = subprocess.Popen(command(c, "kafka", *INTO_T[:-1], "--linger-ms=5000", url=url), stderr=subprocess.DEVNULL)
        until(lambda: count(c, "t") >= 50_000, 120)
        consumer.kill()
        demand(count(c, "t") >= 50_000, f"in 120 s the link carried {carried[0] >> 20} MiB for a topic of 59, and {count(c, 't')} of 60000 rows are saved")
