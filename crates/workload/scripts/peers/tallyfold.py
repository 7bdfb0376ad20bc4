"""A local cluster of Tallyfold, through its public interface."""

import itertools
import json
import os
import re
import subprocess
import time
from collections.abc import Callable
from contextlib import contextmanager
from pathlib import Path

import pyarrow

from usage import Http, Meter

BINARY = os.environ["TALLYFOLD"]
ARROW = {"content-type": "application/vnd.apache.arrow.stream"}


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        self.gateways = [Http(port(node["http"])) for node in nodes if "gateway" in node["roles"]]
        self.meter = Meter([node["pid"] for node in nodes], [port(node["peer"]) for node in nodes])
        self.nodes = [Http(port(node["http"])) for node in nodes]
        self.turns = itertools.count()

    def gateway(self):
        """Each request goes to the next gateway, as behind a load balancer."""
        return self.gateways[next(self.turns) % len(self.gateways)]

    def ask(self, sql, cache=False):
        request = json.dumps({"sql": sql, "cache": cache, "timeout_ms": 300_000})
        return json.loads(self.gateway().request("POST", "/v1/query", request))["rows"]

    def query_bytes(self):
        """The payload that the nodes have sent each other for queries."""
        metrics = "".join(node.request("GET", "/metrics").decode() for node in self.nodes)
        return sum(
            map(
                float,
                re.findall(
                    r'^tallyfold_peer_sent_bytes_total\{.*purpose="query".*\} (\S+)', metrics, re.MULTILINE
                ),
            )
        )

    def partitions(self):
        status = json.loads(self.gateway().request("GET", "/v1/cluster"))
        return sorted(partition["id"] for partition in status["partitions"])

    def batches(self, table):
        return list(
            map(json.loads, self.gateway().request("GET", f"/v1/tables/{table}/batches").splitlines())
        )

    def load(self, table: str, file: Path) -> None:
        url = f"http://127.0.0.1:{self.gateways[0].port}"
        subprocess.run([BINARY, "load", table, file, "--url", url], check=True, stdout=subprocess.DEVNULL)

    def bench(self, *options):
        """Runs the benchmark on this cluster, where its table stays. Returns its report."""
        report = self.folder / "report.json"
        command = [BINARY, "bench", "--cluster", self.folder, "--json", report, *options]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return json.loads(report.read_text())


def port(address):
    return int(address.rpartition(":")[2])


def batch_path(table, producer, seq):
    return f"/v1/tables/{table}/batches/{producer}/{seq}"


def arrow_stream(rows):
    sink = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(sink, rows.schema) as stream:
        stream.write_table(rows.combine_chunks())
    return sink.getvalue().to_pybytes()


def insist(request: Callable[..., bytes], *arguments: object) -> None:
    """Sends a batch again for as long as the cluster asks for patience."""
    while True:
        try:
            request(*arguments)
            return
        except RuntimeError as error:
            if not str(error).startswith(("429", "503")):
                raise
            time.sleep(0.1)


@contextmanager
def running(folder, nodes, base_port, *flags):
    def command(*words):
        subprocess.run([BINARY, "cluster", *words, "--dir", folder], check=True, stdout=subprocess.DEVNULL)

    try:
        command("up", "--nodes", str(nodes), "--sites", "3", "--base-port", str(base_port), *flags)
        yield Cluster(folder)
    finally:
        command("down")
