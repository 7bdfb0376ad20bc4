"""D65, D66: a backup that keeps no earlier one deletes a purged table's file, though S3 first lists it with an InternalError in a reply of status 200.

Kind: a passing fault that S3 names only in the body of its reply. CONTROL=1 fails the whole request with 500.
"""
import re

from _outside import CONTROL, bucket, must, tool
from lab import Cluster, case, demand


@case
def _():
    failed = []

    def fault(method, _, body):
        if method == "POST" and b".parquet" in body and not failed:
            failed.extend(re.findall("<Key>.*?</Key>", body.decode()))
            errors = "".join(f"<Error>{key}<Code>InternalError</Code><Message>Try again.</Message></Error>" for key in failed)
            return (500, b"") if CONTROL else (200, f"<DeleteResult>{errors}</DeleteResult>".encode())

    objects = bucket(fault)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t AS SELECT 1 AS n")
        must(c, "backup", "--to", "s3://b/nightly")
        c.sql("DROP TABLE t PURGE")
        code, said = tool(c, "backup", "--to", "s3://b/nightly", "--keep-days", "0")
        assert failed, "no deletion was asked for"
        left = sum(".parquet" in key for key in objects)
        demand(code == 0 and not left, f"exit {code}, and {left} purged file is left: {said[-60:]}")
