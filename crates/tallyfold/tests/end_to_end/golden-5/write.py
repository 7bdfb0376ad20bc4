"""Wrote the folders beside it: `python3 write.py BINARY`, with the binary of commit 02dc40cf.

`n0` to `n3` are a cluster that was killed, `backup` is its backup, and `replies.json` is what it answered.
Every kind of change is made twice: in the schema s1 before the ledger's last checkpoint, and in s2 after it,
so that the second time is only in the log. All deletions are still waiting for their erasure.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent))
from golden import SETTINGS, change_everything, cluster, crash, end, keep_checkpoint, probes, record

cluster("up", "--nodes", "4", *SETTINGS)
change_everything(1)
keep_checkpoint()
change_everything(2)
crash()
cluster("up")
record("replies.json", probes)
end()
