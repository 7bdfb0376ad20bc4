"""What history.py and keys.py share for their ending, in which every worker is replaced in turn and each replica then answers alone."""
import json
import random

METERS = 600_000  # Each part says where its rows stood in the batch, and two such batches in random order fill a page of the ledger's feed.
QUERY = "SELECT count(*), sum(wh)::BIGINT FROM parted"
DUE = [[METERS, 2 * METERS + 2]]
PURGE = "DROP TABLE IF EXISTS parted PURGE"


def fill(cluster):
    """Leaves two large batches in two parts each, and a small one behind them. They are so few that even the smallest epoch stays open."""
    def insist(sql):
        cluster.insist("POST", "/v1/query", {"sql": sql})

    def save(producer, seq, meters, wh):
        cluster.save("parted", producer, seq, "meter,ts,wh\n" + "".join(f"{meter},2026-01-01,{wh}\n" for meter in meters))

    def partitions():
        return {json.loads(line)["partition"] for line in cluster.insist("GET", "/v1/tables/parted/batches").splitlines()}

    for nth in range(10):
        insist(PURGE)
        insist("CREATE TABLE IF NOT EXISTS parted (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        save(f"north-{nth}", 1, range(METERS // 2), 0)
        save(f"south-{nth}", 1, range(METERS // 2, METERS), 0)
        if len(partitions()) >= min(2, len(cluster.state()["partitions"])):
            break
    else:
        raise RuntimeError("no two collectors were given different partitions")
    for seq in (1, 2):
        save("editor", seq, random.Random(seq).sample(range(METERS), METERS), seq)
    save("editor", 3, [0, METERS - 1], 3)


def lone_replicas(state):
    """For each replica, the others of its partition that are to be stopped. Those are none if the ledger's majority needs them."""
    voters = {node["id"] for node in state["nodes"] if node["voter"]}
    for partition in state["partitions"]:
        for replica in partition["replicas"]:
            others = [node for node in partition["replicas"] if node != replica]
            if 2 * len(voters.intersection(others)) >= len(voters):
                print(f"{replica} is not left alone, since the ledger needs {' or '.join(others)}")
                others = []
            yield replica, others
