"""A local cluster of ClickHouse: one process for each shard, and one more that takes the queries.

Each process is `clickhouse-local`, called in its library and told to listen. They speak
ClickHouse's own protocol to each other. This file is also the program that each of them runs.
"""

import ctypes
import json
import os
import subprocess
import sys
import time
from contextlib import contextmanager
from urllib.parse import urlencode

from usage import Http, Meter

# A node that outlives the script stops by itself.
LIFETIME_SECONDS = 7200
# One thread takes the least CPU. No cache of answers or of filters helps, and shards send no reports.
FRUGAL = {
    "max_threads": 1,
    "use_query_condition_cache": 0,
    "send_profile_events": 0,
    "interactive_delay": 10**9,
    "log_queries": 0,
}
# One block from each shard, compressed hard, is the fewest bytes.
COMPACT = {
    "network_compression_method": "zstd",
    "network_zstd_compression_level": 9,
    "group_by_two_level_threshold": 0,
    "group_by_two_level_threshold_bytes": 0,
}


class Node:
    def __init__(self, port):
        self.port = port
        self.http = Http(port + 1)

    def sql(self, query, body=None, **settings):
        parameters = urlencode({**settings, "query": query} if body else settings)
        try:
            return self.http.request("POST", f"/?{parameters}", body or query.encode())
        except RuntimeError as error:
            raise RuntimeError(f"{error}\nin: {query}") from None

    def rows(self, query, **settings):
        lines = self.sql(query, default_format="JSONCompactEachRow", **settings).splitlines()
        return [json.loads(line) for line in lines]


class Cluster:
    def __init__(self, folder, base_port):
        self.folder = folder
        self.base_port = base_port
        self.processes = []
        self.shards = []

    def start_shards(self, count):
        self.shards = [self.start() for _ in range(count)]

    def start_initiator(self, subsets):
        """`subsets` has a list of shards for each name that a Distributed table may use."""
        # ClickHouse compresses nothing between loopback addresses unless it is told to.
        shard = "<shard><replica><host>127.0.0.1</host><port>{}</port><compression>true</compression></replica></shard>"
        clusters = ""
        for name, shards in subsets.items():
            clusters += f"<{name}>{''.join(shard.format(node.port) for node in shards)}</{name}>"
        self.initiator = self.start(clusters)
        self.meter = Meter([process.pid for process in self.processes], [node.port for node in self.shards])

    def ask(self, sql, **settings):
        return self.initiator.rows(sql, **FRUGAL, **settings)

    def version(self):
        return self.shards[0].rows("SELECT version()")[0][0]

    def start(self, clusters=""):
        node = Node(self.base_port + 2 * len(self.processes))
        folder = self.folder / str(node.port)
        folder.mkdir(parents=True)
        config = folder / "config.xml"
        config.write_text(
            f"<clickhouse><timezone>UTC</timezone><remote_servers>{clusters}</remote_servers></clickhouse>"
        )
        options = [f"--path={folder}/data", f"--config-file={config}", "--listen_host=127.0.0.1"]
        options += [f"--tcp_port={node.port}", f"--http_port={node.http.port}"]
        process = subprocess.Popen([sys.executable, "-B", __file__, *options], stdin=subprocess.DEVNULL)
        self.processes.append(process)
        while process.poll() is None:
            try:
                node.sql("CREATE DATABASE peer")
                return node
            except ConnectionError:
                time.sleep(0.1)
        raise RuntimeError(f"ClickHouse did not start on port {node.port}")


@contextmanager
def running(folder, base_port):
    cluster = Cluster(folder, base_port)
    try:
        yield cluster
    finally:
        for process in cluster.processes:
            process.kill()
            process.wait()


def serve(options):
    stay = f"SELECT sleepEachRow(1) FROM numbers({LIFETIME_SECONDS}) SETTINGS max_block_size = 1 FORMAT Null"
    words = ["clickhouse", *options, f"--query=SYSTEM START LISTEN TCP; SYSTEM START LISTEN HTTP; {stay}"]
    library = ctypes.CDLL(os.environ["CLICKHOUSE_LIBRARY"])
    library.chdb_query_cmdline.restype = ctypes.c_void_p
    library.chdb_result_error.restype = ctypes.c_char_p
    result = library.chdb_query_cmdline(len(words), (ctypes.c_char_p * len(words))(*map(str.encode, words)))
    error = library.chdb_result_error(ctypes.c_void_p(result))
    sys.exit(error.decode() if error else 0)


if __name__ == "__main__":
    serve(sys.argv[1:])
