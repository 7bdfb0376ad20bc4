"""The fault `upgrade`: a cluster of an earlier release dies under load, starts on this one, and crashes again while it migrates.

No disk is lost, and every node returns, so the migration must finish without an operator.
"""
import re
import time

from .nemesis import SERVICE_S

CRASH_ROUNDS = 12
MOST_SYNCS = 300
STEP = re.compile(r'"the migration ([^"]*)')


def upgrade(nemesis):
    stage = nemesis.stage
    with nemesis.shared.calm, nemesis.record.timed("fault", name="upgrade", aim="all", victims=nemesis.victims("all"), crashes=[]) as fault:
        # Later faults put these copies back among the migrated folders.
        for node in stage.members():
            nemesis.take_old_copy(node)
        fault.update(behind=leave_some_behind(nemesis))
        stop = nemesis.chance.choice([stage.kill, *[stage.lose_power] * stage.has_disks])
        stop(*stage.members())
        stage.cut([])
        stage.use_this_release()
        crash_while_migrating(nemesis, fault["crashes"])
        print(f"         upgrade:all  after {stop.__name__}, with {' '.join(fault['behind']) or 'none'} behind, and {len(fault['crashes'])} crashes amid the migration")
        nemesis.recover()
        stage.note_panics()
    nemesis.read_every_site("to read every table after the upgrade")


def finalize(nemesis):
    with nemesis.record.timed("command", promises=[65], what="to finalize an upgrade", state="") as event:
        event["ok"] = nemesis.within(SERVICE_S, lambda: nemesis.stage.call("POST", "/v1/cluster/finalize", node=nemesis.gateway())[0] == 200)


def leave_some_behind(nemesis):
    """Their logs and stores then end earlier than the others', or with entries that were never committed."""
    behind = nemesis.chance.choice([[], nemesis.victims("leader"), nemesis.victims("site")])
    nemesis.isolate(behind)
    time.sleep(nemesis.chance.uniform(1, 6))
    return behind


def crash_while_migrating(nemesis, crashes):
    """Most nodes die at one of their next syncs, again and again, and some of those lose what they had not synced.

    Now and then one starts on a disk that is full or whose reads fail, and may then refuse to run.
    """
    stage, chance = nemesis.stage, nemesis.chance
    doomed = chance.sample(stage.members(), len(stage.members()) - chance.randrange(3))
    harms = {"crash": 6, "failing-reads": 1, "full-disk": stage.has_disks}
    harms = {harm: weight for harm, weight in harms.items() if harm not in nemesis.shared.without}
    starts = {}
    for turn in range(CRASH_ROUNDS):
        for node in chance.sample(stage.members(), len(stage.members())):
            if node in stage.down:
                harm = nemesis.pick(harms) if node in doomed else None
                starts[node] = harm, len(stage.log(node))
                stage.crippled.update([node] if harm in ("failing-reads", "full-disk") else [])
                if harm == "crash":
                    least = 1 + 4 * turn
                    stage.turn_dial(node, syncs_to_live=round(least * (MOST_SYNCS / least) ** chance.random()))
                elif harm == "failing-reads":
                    stage.turn_dial(node, failing_percent=chance.choice([2, 10, 50, 100]))
                elif harm == "full-disk":
                    stage.fill(node, chance.choice([0, 100_000]))
                stage.start(node)
        time.sleep(chance.uniform(0.5, 4))
        stage.note_exits(stage.members())
        for node in doomed:
            harm, log_start = starts[node]
            if node in stage.crippled:
                stage.kill(node)
                stage.crippled.remove(node)
                stage.turn_dial(node, failing_percent=0)
            if node in stage.down:
                if "has finished" not in (steps := STEP.findall(stage.log(node)[log_start:])):
                    crashes.append(f"{harm}: {node} {steps[-1] if steps else 'begins'}")
                if stage.has_disks and chance.random() < 0.5:
                    stage.lose_power(node)
            if harm == "full-disk":
                stage.unfill(node)
        # The ledger needs all its voters at once, so ever fewer die.
        spared = [node for node in doomed if chance.random() < 0.15 or "has finished" in STEP.findall(stage.log(node))]
        for node in spared if turn + 1 < CRASH_ROUNDS else list(doomed):
            stage.turn_dial(node, syncs_to_live=0)
            doomed.remove(node)
        if not doomed:
            break
