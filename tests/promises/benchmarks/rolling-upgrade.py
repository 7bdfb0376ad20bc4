"""Nodes are upgraded one at a time under load, with no failed request and no wait over 2 s. Until the operator finalizes, nothing new is
used and a node can go back. Afterwards the new message and command are in use, and the old binary is refused.

NEXT is a binary of a tree that ../upgrades/_next_release.py has changed; .ci/nightly builds one.
With REAL_RELEASE=1 it is a real later release, which lacks that message and command.
No load balancer is in the way. A client whose connection is refused has sent nothing, and turns to another node. Any other error counts.
"""
import asyncio
import os
import signal
import subprocess

from _load import DASHBOARDS, ad_hoc, clock, demand, stress

import lab

OLD, NEXT = lab.BINARY, os.path.abspath(os.environ["NEXT"])
NOVELTIES = () if os.environ.get("REAL_RELEASE") else ("received the new message", "applied the new command")


@stress(hours=6)
async def _(load):
    c, recoveries = load.c, []

    async def stop(node):
        c.signal(signal.SIGTERM, node)
        while c.alive(node):
            await asyncio.sleep(0.02)

    async def start(node, binary):
        lab.BINARY = binary
        await asyncio.to_thread(c.start, node)

    async def roll(binary, *nodes):
        for node in nodes:
            await stop(node)
            began = clock()
            await start(node, binary)
            while not (status := await load.health("n1" if node == "n0" else "n0"))["healthy"]:
                demand(clock() < began + 60, f"{node} does not recover: {status['problems']}")
                await asyncio.sleep(0.1)
            recoveries.append(clock() - began)

    async def finalize():
        words = [NEXT, "cluster", "finalize", "--url", c.nodes["n0"]["http"]]
        done = await asyncio.to_thread(subprocess.run, words, capture_output=True, text=True)
        print(said := (done.stdout + done.stderr).strip())
        return done.returncode == 0, said

    async def go_back_too_late(node):
        await stop(node)
        try:
            await start(node, OLD)
            demand(False, f"the old binary has started as {node}")
        except RuntimeError as refusal:
            print(refusal)
            demand("run a newer release" in str(refusal), "the refusal gives no advice")
        await roll(NEXT, node)

    load.every(2, lambda due, _: load.ask("ad hoc", ad_hoc(load.rng), due, keep=False))
    await load.phase("calm", 5)
    await load.phase("upgrading all", roll(NEXT, *c.nodes))
    doubtful = await load.leader(), "n8"
    await load.phase("the leader and a worker go back", roll(OLD, *doubtful))
    is_final, said = await finalize()
    demand(not is_final and all(node in said for node in doubtful), "finalizing does not name the old nodes")
    await load.phase("upgrading those again", roll(NEXT, *doubtful))
    demand(not any(words in c.log(node) for node in c.nodes for words in NOVELTIES), "something new was used too soon")
    demand((await load.phase("finalizing", finalize()))[0], "the upgrade cannot be finalized")
    await load.phase("the new version", 3)
    demand(all(words in c.log(node) for node in load.gateways for words in NOVELTIES), "the new message and command are not used")
    for node in "n1", "n7":
        await load.phase(f"{node} cannot go back", go_back_too_late(node))
    await load.finish()

    requests = [it for name in load.phases for it in load.during(name, ["write", "ad hoc", *DASHBOARDS])]
    errors = [error for it in requests for error in it.errors if error != "0 ConnectionRefusedError"]
    longest = max(it.seconds for it in requests)
    print(f"{len(requests):,} requests over {len(recoveries)} restarts; the longest took {longest:.2f} s, and the cluster was healthy {max(recoveries):.1f} s after a start at most")
    demand(not errors and longest <= 2, f"{len(errors)} requests failed {errors[:3]}, and the longest took {longest:.2f} s (mark 2)")
