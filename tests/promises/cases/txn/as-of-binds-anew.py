"""P20, X30: as_of gives the answer that the question had at that snapshot, or an error, also if a column's name has come or gone."""
from lab import Cluster, case, demand
from _pg import CONTROL

QUESTIONS = [
    "SELECT count(*) FROM t NATURAL JOIN n",
    "SELECT count(*) FROM n WHERE EXISTS (SELECT 1 FROM t WHERE a = 77)",
    "SELECT count(*) FROM n WHERE EXISTS (SELECT 1 FROM later WHERE a = 77)",
]


@case
def _():
    with Cluster(3) as c, c.pg() as db:
        db.execute("CREATE TABLE t (k INT, a INT); CREATE TABLE n (k INT, a INT); CREATE TABLE later (k INT)")
        db.execute("INSERT INTO t VALUES (1, 1), (2, 2); INSERT INTO n VALUES (1, 1), (2, 77); INSERT INTO later VALUES (1)")
        then = [c.sql(question) for question in QUESTIONS]
        if not CONTROL:
            db.execute("ALTER TABLE t RENAME a TO former; ALTER TABLE later ADD a INT")
        faults = []
        for question, answer in zip(QUESTIONS, then):
            status, again = c.ask(question, as_of=answer["snapshot"])
            if not 400 <= status < 500 and (status != 200 or again["rows"] != answer["rows"]):
                faults.append(f"{question} was {answer['rows']} and is {again['rows'] if status == 200 else again}")
        demand(not faults, "as_of one snapshot: " + "; ".join(faults))
