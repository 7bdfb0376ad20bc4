"""P44, D76: a keyed feed in no order keeps its pace, also once its keys are more than a node's filter holds.

Nodes of 256 MiB get 12 million readings in a random order. No later million may take over four times as long as the
second. CONTROL=1 sends them in the order of their times.
"""
# Nightly: it takes longer than a few seconds.
from _unordered import feed_keeps_its_pace
from lab import case


@case
def _():
    feed_keeps_its_pace(240, memory_bytes=256 << 20)
