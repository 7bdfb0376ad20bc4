"""D112 (CHANGELOG.md), P42: the ledger's log takes about 1/32 of `memory_bytes` at most, also beside a follower with a slow disk.

The log is in memory, and its files are measured for it. Each sync of the follower's ledger takes 3 s. CONTROL=1 leaves it fast.
"""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case, demand, until
from _transfers import CONTROL, KEYED, bytes_in, leader, new_meters, slow_disk

MEMORY_BYTES = 256 << 20


@case
def _():
    with Cluster(3, memory_bytes=MEMORY_BYTES) as c:
        c.sql(f"CREATE TABLE r {KEYED}")
        slow = max(set(c.nodes) - {leader(c)})
        others = sorted(set(c.nodes) - {slow})
        env, dial = slow_disk(c, slow)
        c.kill(slow)
        c.start(slow, env=env)
        assert c.healthy()
        if not CONTROL:
            dial.write_text("*/ledger/* 3000")
        logs = lambda: {node: bytes_in(c, node, "ledger/*/log/*") for node in others}
        with new_meters(c, "r", others) as saved:
            until(lambda: len(saved) > 2000 or max(logs().values()) > MEMORY_BYTES / 6, 150)
            sizes = logs()
        assert len(saved) > 900, "too little was saved"
        demand(max(sizes.values()) <= MEMORY_BYTES / 8, f"the logs may take 8 MiB, and take { {node: size >> 20 for node, size in sizes.items()} }; {leader(c, others[0])} leads")
