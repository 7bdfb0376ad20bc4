"""P53, X10: a backup that succeeds can be restored, though a file in the bucket has decayed under its ETag.
CONTROL=1 lets the ETag change."""
import hashlib

from _backups import CONTROL, Bucket, must, tool
from lab import Cluster, case, demand


@case
def _():
    bucket = Bucket()
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n7\n")
        must(c, "backup", "--to", "s3://b/nightly")
        key, = (key for key in bucket.objects if key.endswith(".parquet"))
        sound, answer = bucket.objects[key], bucket.answer
        bucket.objects[key] = bytes(len(sound))
        etags = [hashlib.md5(it).hexdigest().encode() for it in (bucket.objects[key], sound)]

        def with_former_etag(*request):
            status, data, headers = answer(*request)
            return status, data.replace(*etags), headers
        if not CONTROL:
            bucket.answer = with_former_etag
        must(c, "backup", "--to", "s3://b/nightly")
        code, said = tool(c, "restore", "--check", "--from", "s3://b/nightly")
        demand(code == 0, f"the backup has succeeded, but {said}")
