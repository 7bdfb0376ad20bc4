"""P54: a restore that is run again while its hold cannot be read does not give its snapshot up. CONTROL=1 leaves that run out."""
from _backups import CONTROL, must, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as source, Cluster(1) as target:
        place = source.folder / "nightly"
        source.sql("CREATE TABLE t (n INT)")
        source.save("t", "p", 1, "n\n7\n")
        must(source, "backup", "--to", place)
        url = relay(target, after=lambda _, body: b"CREATE OR REPLACE VIEW" in body)
        assert tool(target, "restore", "--from", place, url=url)[0] == 1
        source.sql("TRUNCATE t")
        must(source, "backup", "--to", place)
        if not CONTROL:
            hold, = place.glob("restores/*")
            aside = hold.rename(source.folder / "hold")
            hold.symlink_to(hold)
            tool(target, "restore", "--from", place)
            if hold.is_symlink():
                aside.rename(hold)
        must(source, "backup", "--to", place)
        tool(target, "restore", "--from", place)
        demand(target.rows("SELECT n FROM t") == [[7]], "the restore has ended with the later snapshot, and the row's last copy is deleted")
