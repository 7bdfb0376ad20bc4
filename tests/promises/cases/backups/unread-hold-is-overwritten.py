"""P54, D66: a restore that fails once to read its own hold does not give up the snapshot that it holds.

A table is purged by mistake, its restore is interrupted, and the scheduled backup runs. CONTROL=1 lets no read fail.
"""
import os
import subprocess

from _backups import CONTROL, command, interrupted_restore, must, tool
from lab import Cluster, case, demand

FAILS_ONCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
int open64(const char *path, int flags, ...) {
    static int failed;
    va_list rest; va_start(rest, flags); int mode = va_arg(rest, int); va_end(rest);
    if (strstr(path, "/restores/") && (flags & O_ACCMODE) == O_RDONLY && !failed++) return errno = EIO, -1;
    return ((typeof(&open64)) dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare:
        folder, shim = c.folder / "nightly", c.folder / "shim.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", shim, "-", "-ldl"], input=FAILS_ONCE, text=True, check=True)
        c.sql("CREATE TABLE t AS SELECT 7 AS wh")
        must(c, "backup", "--to", folder)
        c.sql("DROP TABLE t PURGE")
        interrupted_restore(spare, folder)
        must(c, "backup", "--to", folder)

        env = os.environ | ({} if CONTROL else {"LD_PRELOAD": str(shim)})
        if code := subprocess.run(command(spare, "restore", "--from", folder), env=env, capture_output=True).returncode:
            tool(spare, "restore", "--from", folder)
        must(c, "backup", "--to", folder)
        status, files = spare.ask("SELECT wh FROM t")[0], list(folder.rglob("*.parquet"))
        demand(status == 200, f"the second restore exits with {code}, the table gets a {status}, and the backup has {len(files)} of its files")
