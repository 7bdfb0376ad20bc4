"""What the cases about looks back past an erasure share."""
import json
import os

from lab import demand, until

CONTROL = bool(os.environ.get("CONTROL"))


def create(c, name="t", key=""):
    c.sql(f"CREATE TABLE {name} (meter INT, district INT, ts TIMESTAMP{key}) WITH (time_column = 'ts', cluster_by = 'district')")


def csv(*rows):
    """A batch of meters and their districts, all at one time."""
    return "meter,district,ts\n" + "".join(f"{meter},{district},2026-01-05\n" for meter, district in rows)


def await_erasures(c):
    def are_done():
        return not c.insist("POST", "/v1/query", {"sql": "SELECT 1 FROM system.erasures WHERE NOT done"})["rows"]
    assert until(are_done, 120), "the erasure did not end"


def partitions_by_producer(c, table="t"):
    return {batch["producer"]: batch["partition"] for batch in map(json.loads, c.insist("GET", f"/v1/tables/{table}/batches").splitlines())}


def far_partition(c):
    """The id and the replicas of a partition without n0. Among nine nodes, the ledger goes on without it."""
    return next((it["id"], it["replicas"]) for it in reversed(c.state()["partitions"]) if "n0" not in it["replicas"])


def expect_counts(c, snapshot, counts, lost, table="t"):
    """Each district has its count at a snapshot. Only those that have `lost` rows may be refused."""
    for district, count in counts.items():
        status, answer = c.ask(f"SELECT count(*) FROM {table} WHERE district = {district}", as_of=snapshot)
        is_right = status == 200 and answer["rows"] == [[count]]
        demand(is_right or status == 410 and district in lost, f"district {district} of {table} had {count} rows, and gets {status} {answer}")
