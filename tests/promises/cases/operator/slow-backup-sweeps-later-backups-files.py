"""P53, D65, D66, D67: a backup that the bucket keeps waiting at its very end deletes no file of the backups after it.

One earlier backup is eight days old, by the bucket's dates. The first read of an earlier manifest, by the backup that is to delete it, gets
`SlowDown` until two more backups have finished. CONTROL=1 refuses nothing, so the same backups run one after the other.
"""
import re
import subprocess
import threading
import time
import urllib.parse

from cases.operator._backups import CONTROL, Bucket, command, must, tool
from lab import Cluster, case, demand

PLACE = "s3://b/nightly"


class Slow(Bucket):
    """It copies objects, dates `old` eight days back, and slows down one reader of earlier manifests."""

    old = None

    def __init__(self):
        super().__init__()
        self.is_waiting, self.goes_on = threading.Event(), threading.Event()

    def answer(self, kind, key, query, headers, body):
        if kind == "GET" and "earlier/manifests/" in key and "Credential=slow/" in headers["Authorization"] and not self.goes_on.is_set():
            self.is_waiting.set()
            return 503, b"<Error><Code>SlowDown</Code></Error>", {}
        if source := urllib.parse.unquote(headers.get("x-amz-copy-source", "")).lstrip("/")[2:]:
            status, _, tag = super().answer(kind, key, query, headers, self.objects[source]) if source in self.objects else (404, b"", {})
            return status, f"<CopyObjectResult><ETag>{tag.get('ETag')}</ETag></CopyObjectResult>".encode(), {}
        status, data, more = super().answer(kind, key, query, headers, body)
        if kind == "LIST" and self.old:
            then = time.strftime("%FT%TZ", time.gmtime(time.time() - 8 * 86400))
            data = re.sub(f"(<Key>{re.escape(self.old)}</Key>.*?<LastModified>)[^<]*".encode(), rf"\g<1>{then}".encode(), data)
        return status, data, more


@case
def _():
    bucket = Slow()
    with Cluster(3) as c:
        def back_up():
            return re.search(r"snapshot (\d+) is in", must(c, "backup", "--to", PLACE))[1]

        c.sql("CREATE TABLE t (meter INT)")
        for seq in range(2):
            c.save("t", "p", seq, f"meter\n{seq}\n")
            back_up()
        [bucket.old] = [name for name in bucket.objects if "earlier/manifests" in name]
        c.save("t", "p", 2, "meter\n2\n")
        if CONTROL:
            bucket.goes_on.set()
        slow = subprocess.Popen(["env", "AWS_ACCESS_KEY_ID=slow", *command(c, "backup", "--to", PLACE)], stdout=subprocess.DEVNULL)
        assert slow.wait(60) == 0 if CONTROL else bucket.is_waiting.wait(60)
        c.save("t", "p", 3, "meter\n3\n4\n")
        wanted = back_up()
        c.sql("DELETE FROM t WHERE meter = 3")
        back_up()
        must(c, "restore", "--from", PLACE, "--check", "--snapshot", wanted)
        bucket.goes_on.set()
        code = slow.wait(90)
        assert code == 0, "the slow backup has not come to its sweep"
        c.sql("DROP TABLE t PURGE")
        restored, why = tool(c, "restore", "--from", PLACE, "--snapshot", wanted)
        demand(restored == 0, f"the slow backup ends with {code}, and that of snapshot {wanted}, which came after it, is gone: {why}")
        demand(c.rows("SELECT count(*) FROM t") == [[5]], "that backup has other rows")
