"""P53, P54: of two restores at once, one stalls before some request while the other runs to its end. Whichever request
that is, the cluster then has just the restored table, and can be backed up. CONTROL=1 runs no second restore."""
# Nightly: it takes longer than a few seconds.
import itertools

from _backups import CONTROL, must, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        place = c.folder / "nightly"
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        must(c, "backup", "--to", place)
        for stalled in itertools.count():
            c.sql("DROP TABLE t PURGE")
            requests = itertools.count()

            def before(path, body, stalled=stalled, requests=requests):
                if next(requests) == stalled and not CONTROL:
                    must(c, "restore", "--from", place)
            said = tool(c, "restore", "--from", place, url=relay(c, before))
            names = c.rows("SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'")
            backup = tool(c, "backup", "--to", place)
            demand(names == [["t"]] and c.rows("SELECT * FROM t") == [[1]] and backup[0] == 0,
                   f"overtaken at its request {stalled}, a restore says {said} and leaves {names}; a backup says {backup}")
            if next(requests) <= stalled:
                break
