"""Once the clients have stopped, every worker gets an empty disk in turn. Then each replica answers alone, so that none can hide behind another."""
import json

import parted

from .clients.client import in_doubt
from .clients.fleet import FINAL_QUERIES
from .keyed import EVERY_ROW, KEYS
from .nemesis import RECOVERY_S, Unhealthy
from .rows import TABLES


def renew(nemesis, biller, surveyor):
    """`biller` and `surveyor` read the keyed tables and the fleet, if the trial has those."""
    stage = nemesis.stage
    nemesis.become_healthy()
    parted.fill(stage)
    with nemesis.record.timed("fault", name="renewal", aim="all", victims=stage.members()):
        print(f"         renewal:all  {' '.join(stage.members())}")
        stage.kill(*stage.members())  # The ledger must then feed the workers from its disk.
        nemesis.become_healthy()
        for node in stage.members():
            stage.kill(node)
            stage.wipe(node)
            nemesis.become_healthy()
        for replica, others in parted.lone_replicas(nemesis.last_state):
            stage.kill(*others)
            gateway = next(node for node in stage.gateways() if node not in others)
            with nemesis.record.timed("recovery", what="to answer from one replica after every worker was replaced", node=replica) as event:
                event["ok"] = is_all_read(nemesis, event, gateway, biller, surveyor)
            if not event["ok"]:
                stage.heal()
                raise Unhealthy
            nemesis.become_healthy()
    nemesis.insist(parted.PURGE)


def is_all_read(nemesis, recovery, gateway, biller, surveyor):
    def count_parts():
        with nemesis.record.timed("scene", node=gateway, sql=parted.QUERY, promises=[1, 43, 50, 62], due=[parted.DUE], must_answer=True,
                                  why="after every worker was replaced, a batch in parts does not count") as event:
            if data := nemesis.request(event, "POST", "/v1/query", json.dumps({"sql": parted.QUERY, "cache": False, "timeout_ms": 10_000}), patience_s=14)[0]:
                event["rows"] = json.loads(data)["rows"]
        recovery["state"] = sorted({*recovery.get("state", []), event.get("message", "")} - {""})
        return not in_doubt(event)

    return (nemesis.within(RECOVERY_S, count_parts)
            and not nemesis.count_everything(gateway, [table for table in TABLES if table not in nemesis.shared.lost_tables], RECOVERY_S)
            and all(nemesis.within(RECOVERY_S, lambda: biller.look(table, EVERY_ROW, cache=False)["status"] == 200) for table in (KEYS if biller else ()))
            and all(nemesis.within(RECOVERY_S, lambda: surveyor.look(query, gateway, cache=False)["status"] == 200) for query in (FINAL_QUERIES if surveyor else ())))
