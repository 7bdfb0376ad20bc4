"""Files that are loaded again after a partition of the table `t` has been given up."""
import json
import shutil

from _connectors import tool
from lab import until


def batch(c, ending, seq, beginning=""):
    """The listed batch of that seq whose producer begins and ends so."""
    listed = map(json.loads, c.insist("GET", "/v1/tables/t/batches").splitlines())
    return next(it for it in listed if it["producer"].startswith(beginning) and it["producer"].endswith(ending) and it["seq"] == seq)


def lose(c, partition):
    def give_up():
        _, said = tool(c, "cluster give-up", "--table", "t")
        return "--confirm" in said and tool(c, "cluster give-up", "--table", "t", "--confirm", said.split()[-1])[0] == 0

    assert c.healthy()
    c.cli("down")
    for node in c.nodes:
        for shard in c.data(node).glob(f"shards/*-{partition}-*"):
            shutil.rmtree(shard)
    c.cli("up")
    assert until(give_up, 90), "nothing was given up"
