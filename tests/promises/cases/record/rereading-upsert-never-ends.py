"""D10: a statement that conflicts reads its rows again, and so ends. Here a large upsert takes its rows from its own table, beside four editors.

CONTROL=1 sends the corrections to keys that it does not write.
"""
# Nightly: it takes longer than a few seconds.
from _upserts import KEYS, ends_beside_editors
from lab import case


@case
def _():
    ends_beside_editors(f"INSERT INTO t SELECT k, n + 5 FROM t WHERE k < {KEYS} ON CONFLICT (k) DO UPDATE SET n = excluded.n")
