"""P56: an object of a bucket loads as the file with its name and its folders does, and each of its rows counts once."""
import gzip

from _outside import bucket, tool
from lab import Cluster, case, demand


@case
def _():
    objects = bucket()
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT, meter INT)")
        for rows in b"n\n1\n", b"n\n1\n2\n":
            objects["in/meter=7/a b.csv.gz"], objects["in/meter=8/a b.csv.gz"] = gzip.compress(rows), gzip.compress(b"n\n1\n")
            code, said = tool(c, "load", "t", *(f"s3://b/{key}" for key in objects))
            demand(code == 0 and "s3://b/in/meter=7/a b.csv.gz: 1 row added" in said, said[-300:])
        for url in "s3://b/in/missing.csv", "s3://b/in/../../a.csv", "s3://b/in/":
            code, said = tool(c, "load", "t", url)
            demand(code == 1 and url.rstrip("/") in said, f"{url}: {said[-300:]}")
        demand(c.rows("SELECT * FROM t ORDER BY 2, 1") == [[1, 7], [2, 7], [1, 8]], "the rows are others")
