"""P1: a batch is not confirmed while neither follower has synced its record, also if they vote meanwhile.

The followers' syncs of their logs are held back, and those of their votes are not. Just after the record has reached them they stop
hearing the leader, which still hears one of them. CONTROL=1 holds back the syncs of the votes too.
"""
# Nightly: it takes longer than a few seconds.
import concurrent.futures
import re
import subprocess
import time

from lab import Cluster, case, demand
from _ledger import CONTROL

HOLDING = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))
static void hold(int fd) {
    char link[64], path[999] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("HELD")))
        while (access(getenv("WHILE"), F_OK) == 0) usleep(5000);
}
int fsync(int fd) { return hold(fd), REAL(fsync)(fd); }
int fdatasync(int fd) { return hold(fd), REAL(fdatasync)(fd); }
"""


def connections(c, node):
    """The (own port, other port) of each of a node's connections."""
    lines = subprocess.check_output(["ss", "-tnpH"], text=True).splitlines()
    return {tuple(re.findall(r":(\d+)", line)[:2]) for line in lines if f"pid={c.nodes[node]['pid']}," in line}


def cutting(c, *links):
    """The rules that drop the data that a sends to b, for each (a, b), and let no node connect anew."""
    ports = [f"{own} . {other}" for a, b in links for own, other in connections(c, a) & {pair[::-1] for pair in connections(c, b)}]
    peers = [node["peer"].split(":")[1] for node in c.nodes.values()]
    return f"""add table inet mute; add chain inet mute in {{ type filter hook input priority 0; }}
               add rule inet mute in tcp sport . tcp dport {{ {", ".join(ports)} }} tcp flags & psh == psh drop
               add rule inet mute in tcp dport {{ {", ".join(peers)} }} tcp flags == syn drop"""


def attempt():
    with Cluster(3) as c, concurrent.futures.ThreadPoolExecutor() as pool:
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", c.folder / "hold.so", "-ldl"], input=HOLDING, text=True, check=True)
        for node in c.nodes:
            [log] = c.data(node).glob("ledger/*/log")
            c.kill(node)
            c.start(node, env={"LD_PRELOAD": f"{c.folder}/hold.so", "WHILE": f"{c.folder}/{node}.held", "HELD": str(log.parent if CONTROL else log)})
            assert c.healthy()
        c.sql("CREATE TABLE t (v INT)")
        leader = c.state()["ledger_leader"]
        c.save("t", "p", 1, "v\n1\n", node=leader)
        voter, candidate = followers = [node for node in c.nodes if node != leader]
        rules = cutting(c, (leader, voter), (leader, candidate), (candidate, leader))
        time.sleep(0.3)

        for node in followers:
            (c.folder / f"{node}.held").touch()
        reply = pool.submit(c.call, "PUT", "/v1/tables/t/batches/p/2", "v\n2\n", node=leader, content_type="text/csv", timeout=4)
        time.sleep(0.1)
        assert not reply.done(), "no sync was held back"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        status, answer = reply.result()
        subprocess.run(["nft", "delete table inet mute"], check=True)
        demand(status != 200, f"the batch was confirmed ({answer}) although only {leader} has synced its record")


@case
def _():
    for _ in range(4):
        attempt()
