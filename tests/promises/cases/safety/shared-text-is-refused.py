"""An everyday sum over a join must be answered if the small side has a text of 3 KB, on a node with room to spare."""
from _safety import CONTROL
from lab import Cluster, case, demand


@case
def _():
    terms = "x" * (300 if CONTROL else 3000)
    with Cluster(1, memory_bytes=4 << 30) as c:
        c.sql("CREATE TABLE orders (id INT, plan INT)")
        c.save("orders", "p", 1, "id,plan\n" + "".join(f"{n},{n % 2}\n" for n in range(200_000)))
        c.sql("CREATE TABLE plans (plan INT, terms TEXT)")
        c.save("plans", "p", 1, f"plan,terms\n0,{terms}\n1,{terms}y\n")
        status, reply = c.ask("SELECT sum(CASE WHEN terms LIKE '%y' THEN id END) FROM orders JOIN plans USING (plan)")
        demand(status == 200, f"a sum of the orders whose plan's terms match a pattern got {status} {reply}")
        demand(int(reply["rows"][0][0]) == sum(range(1, 200_000, 2)), f"the sum is {reply['rows']}")
