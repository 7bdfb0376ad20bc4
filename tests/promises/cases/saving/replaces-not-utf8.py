"""A producer's name that is not UTF-8 is refused in `?replaces=`, as it is in the path, and is not taken for another's."""
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "M%EF%BF%BDller", 1, "n\n1\n")
        named = "M%C3%BCller" if os.environ.get("CONTROL") else "M%FCller"
        status, _ = c.call("PUT", f"/v1/tables/t/batches/mended/1?replaces={named}/1", "n\n2\n", content_type="text/csv")
        demand(c.rows("SELECT n FROM t") == [[1]], f"a replacement of {named}/1, which was never saved, got {status} and removed another producer's batch")
