"""P3, P49, D89: a worker dies between a batch's copy and its entry, and is replaced. Beyond `detailed_batches`, the holders
lose their rows and manifests. The batch comes
back or is named as given up, answers are exact over the rest, and it counts once when it is sent again.
CONTROL=1 lets the worker write the entry first, and the batch must then come back."""
# Nightly: it takes longer than a few seconds.
import time

from lab import case, demand
from _outlined import FORMER, demand_it_back, lose_the_others, outlining_cluster, save_on_its_word
from _replicas import CONTROL, answer, listing, put


@case
def _():
    with outlining_cluster() as c:
        save_on_its_word(c)
        time.sleep(3 * CONTROL)
        c.kill(FORMER)
        if CONTROL:
            return demand_it_back(c)
        batches = lose_the_others(c)
        body = answer(c, "SELECT count(*), count(*) FILTER (WHERE v = 1000) FROM t", seconds=60)[1]
        [[rows, own]], named = body["rows"], sum(it["batches"] for it in body["given_up"])
        demand(named == batches == 101 - rows, f"of 101 batches of one row, {batches} were given up, {named} are named, and {rows} count")
        is_listed = any(it["producer"] == "p" or it["producer"].startswith("recovered~") for it in listing(c, "t"))
        demand(own == is_listed, f"its row counts {own} times, and it is listed: {is_listed}")
        reply = put(c, "t", "p/0", "v\n1000\n")
        again = c.rows("SELECT count(*) FROM t WHERE v = 1000")
        demand(again == [[1]], f"sent again it gets {reply}, and its row counts {again} times")
