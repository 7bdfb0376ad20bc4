"""P1, P40, D89: the given-up part of a keyed batch has its values when it is sent again, though a column has been
widened since the batch was first saved. CONTROL=1 widens none."""
# Nightly: it takes longer than a few seconds.
from _resend import resend_after_a_widening
from lab import Cluster, case, demand


@case
def _():
    with Cluster(6) as c:
        status, reply = resend_after_a_widening(c)
        assert status in (200, 409), reply
        values = [kwh for kwh, in c.rows("SELECT kwh FROM t WHERE ts = '2026-01-02' ORDER BY meter")]
        demand(status == 409 or values == [10] * 8, f"eight rows of 10 kWh are confirmed with {reply}, and read {values}")
