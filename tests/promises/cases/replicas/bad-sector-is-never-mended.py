"""P1, X36: parity mends a bad sector of a sole node's segment.

The sector fails every read, and every write that does not cover all of it, since the rest would have to be read.
CONTROL=1 only zeroes it.
"""
from lab import Cluster, case, demand
from _replicas import CONTROL, answer, files, flushed, noise, overwrite, preload

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
enum { START = 40960, END = START + 4096 };
static int is_remapped;
static int touches(int fd, size_t size, off64_t at) {
    struct stat found;
    return !is_remapped && at < END && at + size > START && !fstat(fd, &found) && found.st_ino == strtoull(getenv("BAD_INODE"), NULL, 10);
}
ssize_t pread64(int fd, void *bytes, size_t size, off64_t at) {
    if (touches(fd, size, at)) return errno = EIO, -1;
    return ((typeof(&pread64))dlsym(RTLD_NEXT, "pread64"))(fd, bytes, size, at);
}
ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t at) {
    if (touches(fd, size, at) && !(is_remapped = at <= START && at + size >= END)) return errno = EIO, -1;
    return ((typeof(&pwrite64))dlsym(RTLD_NEXT, "pwrite64"))(fd, bytes, size, at);
}
"""


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        c.save("t", "p", 0, noise(0, 20_000))
        flushed(c)
        whole = c.rows("SELECT count(*), sum(v % 1000) FROM t")
        c.kill("n0")
        [segment] = files(c, "n0", "*.segment")
        overwrite(segment, 40960, 4096)
        c.start("n0", env={"LD_PRELOAD": preload(c, SHIM), "BAD_INODE": str(0 if CONTROL else segment.stat().st_ino)})
        status, body = answer(c, "SELECT count(*), sum(v % 1000) FROM t")
        demand(status == 200 and body["rows"] == whole, f"after 30 s a query gets {status} {body}")
