"""P44, D76: a keyed feed whose rows come in no order keeps its pace as its history grows, and stays readable.

One client sends 6 million readings in a random order, in batches of 10,000, and a count follows each 500,000. No later
million may take over four times as long as the second. CONTROL=1 sends them in the order of their times.
"""
# Nightly: it takes longer than a few seconds.
from _unordered import feed_keeps_its_pace
from lab import case


@case
def _():
    feed_keeps_its_pace(120)
