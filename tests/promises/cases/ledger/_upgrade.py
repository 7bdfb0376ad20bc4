"""What the cases about the folders of earlier releases share."""

import shutil
from pathlib import Path

from _ledger import put_back
from lab import Cluster

# The scripts there say what each folder holds.
GOLDEN = Path(__file__).parents[4] / "crates/tallyfold/tests/end_to_end"


def stop_on(c: Cluster, *folders: str) -> None:
    """Kills the nodes, and gives each a copy of a golden folder."""
    c.kill(*c.nodes)
    for node, folder in zip(c.nodes, folders, strict=True):
        put_back(c, node, GOLDEN / folder)


def put_back_ledger(c: Cluster, node: str, golden: str) -> None:
    shutil.rmtree(c.data(node) / "ledger")
    shutil.copytree(GOLDEN / golden, c.data(node) / "ledger")
