"""P52, P65: the folders of each release open whole, though their migration is killed.

Every node is killed at its nth change to the disk, and the others with the first. EVERY=1 tries each n.
"""
# Nightly: it takes longer than a few seconds.

import contextlib
import itertools
import json
import os
import subprocess
from pathlib import Path
from typing import Any

from _upgrade import GOLDEN, stop_on
from lab import Cluster, case, demand, until

CENTURY_MS = 100 * 365 * 86_400_000
EVERY = int(os.environ.get("EVERY", 97))
RELEASES = {
    "0.1": (["golden-0.1"], None),
    "3": (["golden-3/data"], "golden-3"),
    "3-and-4": (["golden-4/from-3"], "golden-3"),
    "4": ([f"golden-4/n{node}" for node in range(4)], "golden-4"),
}
OF_FIRST_RELEASE = [["POST", "/v1/query", '{"sql": "SELECT count(*), sum(n) FROM t"}', 200, '{"rows": [[25, 300]]}']]


def essence(reply: Any) -> list[Any]:
    values = [reply] if isinstance(reply, dict) else map(json.loads, reply.splitlines())
    is_answer = lambda value: isinstance(value.get("rows"), list)  # noqa: E731
    return [value["rows"] if is_answer(value) else value.get("error", {}).get("code", value) for value in values]


def is_killed_while_migrating(c: Cluster, step: int) -> bool:
    def have_finished() -> bool:
        return all("the migration has finished" in c.log(node) for node in c.nodes)

    for node in c.nodes:
        (c.folder / node / "node.log").write_text("")
        with contextlib.suppress(RuntimeError):
            c.start(node, env={"LD_PRELOAD": str(c.folder / "kill.so"), "KILL_AT_STEP": str(step)})
    demand(until(lambda: have_finished() or not all(map(c.alive, c.nodes)), 60), "the migration does not end")
    c.kill(*c.nodes)
    return not have_finished()


@case
def _() -> None:
    for release in os.environ.get("RELEASES", " ".join(RELEASES)).split():
        folders, golden = RELEASES[release]
        exchanges = json.loads((GOLDEN / golden / "replies.json").read_text()) if golden else OF_FIRST_RELEASE
        with Cluster(len(folders), epoch_batches=4, erase_within_ms=CENTURY_MS, has_moved=True) as c:
            source = Path(__file__).with_name("_kill_at_step.c")
            subprocess.run(["cc", "-shared", "-fPIC", "-o", c.folder / "kill.so", source], check=True)
            # The command that starts a node takes the first steps itself.
            for step in itertools.count(3, EVERY):
                stop_on(c, *folders)
                for keyspace in c.data("n0").glob("ledger/*/index-*/keyspaces/*"):
                    (keyspace / "tables").mkdir(exist_ok=True)  # Git keeps no empty folders.
                if not is_killed_while_migrating(c, step):
                    break
                c.cli("up")
                for method, path, body, status, reply in exchanges:
                    given = c.call(method, path, body, content_type="text/csv")
                    is_same = (given[0], essence(given[1])) == (status, essence(reply))
                    # A name of format 3 may have passed with any ALTER TABLE.
                    is_refused = golden == "golden-3" and "as_of" in body and given[0] == 404
                    demand(is_same or is_refused, f"format {release}, step {step}: {path} {body} gives {given}")
            print(f"format {release}: fewer than {step} steps")
