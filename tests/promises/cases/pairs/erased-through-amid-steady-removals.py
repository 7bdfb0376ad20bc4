"""P32: while removals keep coming and nodes restart, no folder has a value once `erased_through` has reached its removal."""
# Nightly: it takes longer than a few seconds.
import random
import subprocess
import time

from _pairs import SEED, answer_to

from lab import Cluster, case, demand

TABLES = {"plain": "", "keyed": ", PRIMARY KEY (name, ts)"}


@case
def _():
    chance, waiting, searched = random.Random(SEED), {}, 0
    with Cluster(6, erase_within_ms=3000, epoch_batches=8) as c:
        def files_with(names):
            words = ["grep", "-rlF", *(f"-e{name}" for name in names), *map(c.data, c.nodes)]
            return subprocess.run(words, capture_output=True, text=True).stdout.split()

        for table, key in TABLES.items():
            c.sql(f"CREATE TABLE {table} (name TEXT, street TEXT, ts TIMESTAMP, wh INT{key}) WITH (time_column = 'ts', cluster_by = 'street')")
            c.sql(f"CREATE MATERIALIZED VIEW {table}_view AS SELECT street, count(DISTINCT name), max(name) FROM {table} GROUP BY 1")
        deadline, seq = time.monotonic() + 60, 0
        while time.monotonic() < deadline:
            table, name, seq = chance.choice(list(TABLES)), chance.randbytes(12).hex(), seq + 1
            street = chance.choice([name, "main"])
            c.save(table, f"p{seq % 3}", seq, "name,street,ts,wh\n" + "".join(f"{name},{street},2026-01-01 {hour:02}:00,{hour}\n" for hour in range(24)))
            assert seq > 1 or files_with([name]), "a search cannot find a value"
            answer_to(c, f"SELECT * FROM {table}_view")
            answer_to(c, f"SELECT * FROM {table} WHERE name = '{name}'")
            removal = c.insist("DELETE", f"/v1/tables/{table}/batches/p{seq % 3}/{seq}") if seq % 2 else answer_to(c, f"DELETE FROM {table} WHERE name = '{name}'")
            waiting[name] = table, removal["snapshot"]
            if chance.random() < 0.04:
                c.kill(node := f"n{chance.randint(1, 5)}")
                c.start(node)
            through = dict(answer_to(c, "SELECT table_name, erased_through FROM system.erasures")["rows"])
            if erased := [name for name, (table, snapshot) in waiting.items() if snapshot <= through.get(table, 0)]:
                demand(not (files := files_with(erased)), f"{files} still have a value of {[waiting[name] for name in erased]}, though the erasure is at {through}")
                searched += len([waiting.pop(name) for name in erased])
        print(f"{searched} values were searched for, and {len(waiting)} still waited")
        demand(searched, "no erasure ended within a minute")
