"""P20, P38, X30: a look back gives the answer that the question had then, or an error, also where an alias or USING binds a renamed column."""
import psycopg

from lab import Cluster, case, demand
from _pg import CONTROL

QUESTIONS = [
    "SELECT k AS a, count(*) FROM t GROUP BY k, a ORDER BY 1, 2",
    "SELECT count(*) FROM n x WHERE EXISTS (SELECT 1 FROM t x WHERE x.a = 77)",
    "SELECT count(*) FROM t JOIN u USING (k) JOIN n USING (a)",
    "WITH z AS (SELECT * FROM t JOIN u USING (k)) SELECT sum(z.a) FROM z",
]


@case
def _():
    with Cluster(1) as c, c.pg() as db, c.pg() as reader:
        db.execute("CREATE TABLE t (k INT, a INT); CREATE TABLE n (k INT, a INT); CREATE TABLE u (k INT, b INT)")
        db.execute("INSERT INTO t VALUES (1, 1), (1, 2), (2, 2); INSERT INTO n VALUES (1, 1), (2, 77); INSERT INTO u VALUES (1, 77), (1, 5), (2, 77)")
        then = [c.sql(question) for question in QUESTIONS]
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("SELECT count(*) FROM n")
        if not CONTROL:
            db.execute("ALTER TABLE t RENAME a TO former; ALTER TABLE u RENAME b TO a")
        faults = []
        for question, answer in zip(QUESTIONS, then):
            status, again = c.ask(question, as_of=answer["snapshot"])
            if not 400 <= status < 500 and (status != 200 or again["rows"] != answer["rows"]):
                faults.append(f"{question} was {answer['rows']} and is {again['rows'] if status == 200 else again}")
        try:
            if (rows := [list(row) for row in reader.execute(QUESTIONS[0])]) != then[0]["rows"]:
                faults.append(f"under REPEATABLE READ the first is {rows}")
        except psycopg.errors.SerializationFailure:
            pass
        demand(not faults, "at one snapshot: " + "; ".join(faults))
