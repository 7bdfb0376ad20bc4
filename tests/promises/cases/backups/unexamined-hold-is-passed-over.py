"""P54, D66: a backup keeps the files of an unfinished restore, also if the disk fails once as it lists the holds.

The table was purged by mistake, so those files are its last copy. CONTROL=1 lets no call fail.
"""
import os
import subprocess

from _backups import CONTROL, command, interrupted_restore, must, tool
from lab import Cluster, case, demand

FAILS_ONCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
    static int failed;
    if (path && strstr(path, "/restores/") && strstr(path, ".json") && !failed++) return errno = EIO, -1;
    return ((typeof(&statx)) dlsym(RTLD_NEXT, "statx"))(folder, path, flags, mask, found);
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

        env = os.environ | ({} if CONTROL else {"LD_PRELOAD": str(shim)})
        code = subprocess.run(command(c, "backup", "--to", folder), env=env, capture_output=True).returncode
        _, said = tool(spare, "restore", "--from", folder)
        demand(spare.ask("SELECT wh FROM t")[0] == 200, f"the backup exits with {code}, and the restore says: {said}")
