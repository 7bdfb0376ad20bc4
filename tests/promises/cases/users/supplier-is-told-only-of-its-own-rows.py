"""P59: behind a security barrier, each supplier has its own exact totals or an error without sizes: on both protocols, beside
corrections of all meters, while workers are lost, and after a restore."""
import os
import random
import re
import subprocess
import threading

import psycopg
from lab import BINARY, Cluster, case, demand

SUPPLIERS, METERS, READINGS = 12, 240, 20
TOTAL = "SELECT count(*), sum(kwh)::BIGINT, min(meter) FROM own WHERE 1000 / (1 + abs(meter % 12 - {0})) = 1000 / (meter % 12 = {0})::INT"


def token(c, name):
    return c.insist("POST", "/v1/tokens", {"name": name, "rights": ["read"], "tables": ["own"]})["token"]


def tool(c, *args):
    login = {"TALLYFOLD_URL": f"https://{c.nodes['n0']['http']}", "TALLYFOLD_CA": str(c.folder / "certs/ca.pem"), "TALLYFOLD_TOKEN": c.token}
    subprocess.run([BINARY, *args], env=os.environ | login, check=True, stdout=subprocess.DEVNULL)


@case
def _():
    with Cluster(9, "--secure") as c:
        c.sql("CREATE TABLE readings (meter INT, ts TIMESTAMP, kwh INT, note INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.sql(f"CREATE TABLE contracts AS SELECT meter, 's' || meter % {SUPPLIERS} AS supplier FROM generate_series(0, {METERS - 1}) meter")
        c.sql("CREATE VIEW own WITH (security_barrier) AS SELECT meter, ts, kwh FROM readings WHERE meter IN (SELECT meter FROM contracts WHERE supplier = current_user)")

        def save(producer, seq):
            rows = (f"{meter},2026-01-01 {hour}:00,{meter},{seq}\n" for meter in range(producer, METERS, 8) for hour in range(READINGS))
            c.save("readings", f"p{producer}", seq, "meter,ts,kwh,note\n" + "".join(rows))

        def right(n):
            return [METERS // SUPPLIERS * READINGS, sum(range(n, METERS, SUPPLIERS)) * READINGS, n]

        def poll(n):
            db = c.pg(token=tokens[n], sslmode="require")
            while not done.is_set():
                status, answer = c.ask(TOTAL.format(n), node=f"n{random.randrange(3)}", token=tokens[n])
                for given in answer["rows"] if status == 200 else answer, [list(row) for row in db.execute(TOTAL.format(n))]:
                    answers.append(given == [right(n)] or f"s{n} was told {given}")

        for producer in range(8):
            save(producer, 0)
        tokens, done, answers = [token(c, f"s{n}") for n in range(SUPPLIERS)], threading.Event(), []
        polls = [threading.Thread(target=poll, args=[n], daemon=True) for n in range(SUPPLIERS)]
        for thread in polls:
            thread.start()
        for seq in range(1, 40):
            save(seq % 8, seq)
            if seq == 15:
                c.kill("n5")
        demand(all(thread.is_alive() for thread in polls), "a supplier's query failed")
        done.set()
        for thread in polls:
            thread.join()
        demand(set(answers) == {True}, f"of {len(answers)} answers: {set(answers) - {True}}")

        c.start("n5")
        assert c.healthy()
        lost = next(replicas for replicas, in c.rows("SELECT replicas FROM system.partitions") if "n6" in replicas)
        c.kill(*lost)
        partly = {"on_unreachable": "partial", "cache": False}
        assert not c.sql("SELECT sum(kwh) FROM readings", **partly)["complete"], "the lost partition had no readings"
        outcomes = [c.ask(TOTAL.format(n), token=tokens[n], **partly) for n in range(SUPPLIERS)]
        for n, (status, answer) in enumerate(outcomes):
            is_refused = status == 503 and not re.search(r"\d|readings", answer["error"]["message"])
            demand(is_refused or answer.get("rows") == [right(n)] and answer["complete"], f"without a partition: {answer}")
        demand(503 in dict(outcomes), "no supplier lacked a reading")
        try:
            c.pg(token=tokens[3], sslmode="require").execute("SET as_of = 20; SELECT * FROM own")
            demand(False, "a look back was answered")
        except psycopg.errors.InsufficientPrivilege:
            pass

        c.start(*lost)
        assert c.healthy()
        (c.folder / "backup").mkdir()
        tool(c, "backup", "--to", c.folder / "backup")
        c.sql("DROP TABLE readings CASCADE")
        c.sql("DROP TABLE contracts")
        tool(c, "restore", "--from", c.folder / "backup")
        demand(c.rows(TOTAL.format(3), token=tokens[3]) == [right(3)], "a restore has changed the view")
        tool(c, "verify", "SELECT count(*), min(current_user) FROM own")
