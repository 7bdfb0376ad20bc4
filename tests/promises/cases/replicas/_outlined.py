"""What the cases of a replaced holder and an outlined epoch share."""
import time

from lab import Cluster, demand, until
from _replicas import answer, await_seal, give_up, remove

FORMER = "n3"


def outlining_cluster():
    return Cluster(4, epoch_batches=8, detailed_batches=8, replace_after_ms=4000)


def save_on_its_word(c):
    """Saves a batch that the worker is sure to have. It leaves n2 paused."""
    c.sql("CREATE TABLE t (v BIGINT)")
    assert c.healthy()
    c.save("t", "first", 0, "v\n0\n")
    # The second producer gets the partition of n1, n2 and n3.
    c.pause("n2")
    c.save("t", "p", 0, "v\n1000\n", "n1")


def lose_the_others(c):
    """The dead worker is replaced and the epoch outlined. Then the others lose their rows, and it returns. Says how many
    batches are then given up."""
    c.resume("n2")
    assert until(lambda: FORMER not in str(c.state("n1")["partitions"]), 90), "it is not replaced"
    later = [c.save("t", f"p{seq}", 0, "v\n0\n", "n1")["snapshot"] for seq in range(1, 100)]
    await_seal(c, later[70])
    others = set(c.nodes) - {FORMER}
    c.kill(*others)
    for node in others:
        remove(c, node, "shards", "delta-bases", "manifests")
    c.start(*c.nodes)
    time.sleep(10)
    return give_up(c, "t")


def demand_it_back(c):
    batches = lose_the_others(c)
    status, body = answer(c, "SELECT count(*) FROM t WHERE v = 1000", seconds=60)
    demand(body.get("rows") == [[1]], f"{FORMER} has a copy of one of 101 batches; {batches} were given up, and a count of its row gets {status} {body.get('rows')}")
