"""P40, P49, P61, D89: once a keyed table's rewritten batches are given up, no row counts with a value that it never had.

A column gets a new type, and every replica loses what it has stored since. The producer then sends its batches again.
A give-up may be refused if it names the way out, which is then taken: the old values are read by a look back, and saved again.
CONTROL=1 rewrites the rows by an UPDATE instead.
The rewriting is that of bb7305f1.
"""
import shutil

from _releases import CONTROL, EARLIER, upgrade, use
from cases.replicas._replicas import answer, lost, put
from lab import Cluster, case, demand

BATCHES = [f"meter,kwh\n{meter},10\n" for meter in range(4)]


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT NOT NULL)")
        for seq, csv in enumerate(BATCHES):
            c.save("t", "p", seq, csv)
        assert c.healthy()
        c.cli("down")
        for node in c.nodes:
            shutil.copytree(c.data(node) / "shards", c.folder / f"{node}.old")
        c.cli("up")
        c.sql("UPDATE t SET kwh = 11" if CONTROL else "ALTER TABLE t ALTER kwh TYPE BIGINT")
        upgrade(c)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "shards")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "shards")
        c.start(*c.nodes)
        [listed] = lost(c, "t")
        path, consent, rescued = "/v1/tables/t/lost/give-up", {"batches": listed["batches"]}, []
        if (reply := c.call("POST", path, consent))[0] != 200:
            as_of, count = listed["predecessors"]["as_of"], listed["predecessors"]["batches"]
            demand(f"as_of {as_of}" in str(reply) and f"--predecessors {count}" in str(reply), f"the refusal names no way out: {reply}")
            rescued = c.rows("SELECT * FROM t ORDER BY 1", as_of=as_of)
            demand(rescued == [[meter, 10] for meter in range(4)], f"the look back gives {rescued}")
            c.insist("POST", path, {**consent, "predecessors": count})
        replies = [put(c, "t", f"p/{seq}", csv) for seq, csv in enumerate(BATCHES)]
        rows = answer(c, "SELECT * FROM t ORDER BY 1")[1]["rows"]
        demand(all(kwh is not None for _, kwh in rows), f"a NOT NULL column gives {rows}, and a resend got {replies[0]}")
        sizes = [(it["batches"], it["rows"]) for it in c.sql("SELECT * FROM t")["given_up"]]
        demand(CONTROL or sizes == [(4, 4)], f"four batches of one row were lost, and answers name {sizes}")
        if rescued:
            c.save("t", "rescue", 0, "meter,kwh\n" + "".join(f"{meter},{kwh}\n" for meter, kwh in rescued))
            demand(c.rows("SELECT * FROM t ORDER BY 1") == rescued, "the rows that were saved again do not count")
