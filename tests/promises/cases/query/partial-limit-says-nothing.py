"""P27 (X31): a partial answer whose LIMIT or DISTINCT ON has taken a row that the complete answer has not, says so."""
# Nightly: a busy machine can miss one of its deadlines.
from lab import Cluster, case, demand
from _setup import CONTROL, Two, csv

QUESTIONS = ["SELECT meter, kwh FROM readings ORDER BY kwh DESC LIMIT 1", "SELECT DISTINCT ON (meter) meter, kwh FROM readings ORDER BY meter, kwh DESC"]


@case
def _():
    with Cluster(9) as c:
        two = Two(c)
        c.sql("CREATE TABLE readings (meter INT, kwh INT)")
        near, far = two.producers("readings", lambda n: "meter,kwh\n1,0\n")
        two.save("readings", near, two.near, csv("meter,kwh", [[1, 9 if CONTROL else 1]]))
        two.save("readings", far, two.far, csv("meter,kwh", [[1, 9]]))
        c.kill(*two.far_nodes)
        for question in QUESTIONS:
            answer = c.sql(question, on_unreachable="partial", cache=False)
            demand(answer["rows"] == [[1, 9]] or "picked_by_partial_data" in answer.get("caveats", []), f"{question} gives {answer['rows']} without a caveat")
