"""P40, P49, runbooks.md: a given-up batch that is sent again byte for byte gets the values that its rows had, or a 409.

Its record is lost with its manifest, and its producer has gone on sending after the ALTER TABLE.
CONTROL=1 has the producer's batches sealed before the ALTER TABLE, and none after it.
"""
# Nightly: it takes longer than a few seconds.
from _replicas import CONTROL, await_seal, give_up, put, remove
from lab import Cluster, case, demand

CHANGES = {
    "scaled": ("PRIMARY KEY", ["ALTER energy TYPE BIGINT USING energy * 1000"]),
    "renamed": ("", ["RENAME energy TO estimate", "ADD energy INT"]),
}
OLD = 10


@case
def _():
    with Cluster(3, epoch_batches=8) as c:
        def seal(snapshot, producer):
            for seq in range(40):
                c.save("other", producer, seq, "n\n1\n")
            await_seal(c, snapshot)

        def body(seq):
            return f"meter,energy\n{seq},7\n"

        def send(seqs):
            return max(c.save(table, "p", seq, body(seq))["snapshot"] for seq in seqs for table in CHANGES)

        def old_rows(table):
            return c.rows(f"SELECT * FROM {table} WHERE meter < {OLD} ORDER BY meter")

        c.sql("CREATE TABLE other (n INT)")
        for table, (key, _) in CHANGES.items():
            c.sql(f"CREATE TABLE {table} (meter INT {key}, energy INT)")
        seal(send(range(OLD)), "a")
        for table, (_, changes) in CHANGES.items():
            for change in changes:
                c.sql(f"ALTER TABLE {table} {change}")
        if not CONTROL:
            seal(send(range(OLD, 2 * OLD)), "b")
        before = {table: old_rows(table) for table in CHANGES}
        c.kill(*c.nodes)
        for node in c.nodes:
            remove(c, node, "shards", "manifests")
        c.start(*c.nodes)
        assert all(give_up(c, table, 60) for table in CHANGES)
        wrong = []
        for table in CHANGES:
            print(table, [put(c, table, f"p/{seq}", body(seq))[0] for seq in range(OLD)])
            if other := [row for row in old_rows(table) if row not in before[table]]:
                wrong.append(f"{len(other)} rows of {table} have changed, as {before[table][other[0][0]]} to {other[0]}")
        demand(not wrong, "; ".join(wrong))
