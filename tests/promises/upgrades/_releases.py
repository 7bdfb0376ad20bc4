"""These cases need the binary of an earlier release: EARLIER=BINARY run upgrades/CASE.py."""
import os

import lab

THIS, EARLIER = lab.BINARY, os.path.realpath(os.environ["EARLIER"])
CONTROL = bool(os.environ.get("CONTROL"))


def use(binary):
    """Nodes start on it from now on."""
    lab.BINARY = binary


def upgrade(c):
    """Restarts all nodes on this release, and finalizes."""
    assert c.healthy()
    c.kill(*c.nodes)
    use(THIS)
    c.start(*c.nodes)
    assert lab.until(lambda: c.call("POST", "/v1/cluster/finalize", {})[0] == 200, 60) and c.healthy()


def try_start(c, *nodes):
    for node in nodes:
        try:
            c.start(node)
        except RuntimeError as refusal:
            print(refusal)


def last_words(c):
    return {node: c.log(node).strip().splitlines()[-1][:200] for node in c.nodes if not c.alive(node)}
