"""D89: the given-up part of a keyed batch can be sent again, though a column has been widened since. CONTROL=1 widens none."""
# Nightly: it takes longer than a few seconds.
from _resend import resend_after_a_widening
from lab import Cluster, case, demand


@case
def _():
    with Cluster(6) as c:
        status, reply = resend_after_a_widening(c)
        demand(status == 200, f"the batch gets {status} {reply}")
