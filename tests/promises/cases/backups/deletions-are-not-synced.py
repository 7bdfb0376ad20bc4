"""P53: the files of a purged table leave a backup for good, so their deletion is synced. CONTROL=1 purges nothing."""
import os
import subprocess

from _backups import CONTROL, command, must
from lab import Cluster, case, demand

WATCH = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>
int unlink(const char *path) { dprintf(2, "\nunlink\n"); return ((typeof(&unlink))dlsym(RTLD_NEXT, "unlink"))(path); }
int fsync(int fd) { dprintf(2, "\nfsync\n"); return ((typeof(&fsync))dlsym(RTLD_NEXT, "fsync"))(fd); }
"""


@case
def _():
    with Cluster(1) as c:
        place, shim = c.folder / "nightly", c.folder / "shim.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", shim, "-", "-ldl"], input=WATCH, text=True, check=True)
        c.sql("CREATE TABLE t AS SELECT 1 AS n")
        must(c, "backup", "--to", place)
        if not CONTROL:
            c.sql("DROP TABLE t PURGE")
        done = subprocess.run(command(c, "backup", "--to", place), env=os.environ | {"LD_PRELOAD": str(shim)}, capture_output=True, text=True, check=True)
        calls = [line for line in done.stderr.splitlines() if line in ("unlink", "fsync")]
        assert CONTROL or "unlink" in calls
        demand(calls[-1] == "fsync", f"nothing is synced after the last deletion: {calls}")
