"""A token is held to its bytes moved and its statements at once, and the log of queries says what it has cost."""
# Nightly: a busy machine can miss one of its deadlines.
import json

from lab import Cluster, case, demand


@case
def _():
    with Cluster(6, "--secure") as c:
        c.sql("CREATE TABLE t (n BIGINT)")
        for producer in range(24):
            c.save("t", f"p{producer}", 0, "n\n" + "".join(f"{(producer * 5000 + n) ** 3}\n" for n in range(5000)))

        def issue(name, **limits):
            return c.insist("POST", "/v1/tokens", {"name": name, "rights": ["read"]} | limits)["token"]
        thrifty, single = issue("thrifty", max_bytes_moved=10_000), issue("single", max_concurrent=1)

        for sql in "SELECT n FROM t", "SELECT count(DISTINCT n % 1000003) FROM t", "SELECT n, count(*) FROM t GROUP BY 1":
            status, answer = c.ask(sql, token=single, cache=False)
            demand(status == 200 and answer["stats"]["bytes_moved"] > 10_000, f"{sql} moves too little to tell: {status}")
            demand(c.ask(sql, token=thrifty, cache=False)[0] in (0, 413), f"{sql} has passed the token's limit")
        demand(c.ask("SELECT max(n) FROM t", token=thrifty)[0] == 200, "a small query is refused")

        log = c.rows("SELECT token, sum(cpu_ms) > 0, sum(bytes_moved) > 30000 FROM system.query_log GROUP BY 1", node="n1")
        demand(["single", True, True] in log, f"another gateway's log lacks the token's costs: {log}")

        with c.pg(token=single, sslmode="require") as session:
            session.execute("BEGIN; DECLARE held CURSOR FOR SELECT 1")
            connection = c.connection("n0", 10)
            connection.request("POST", "/v1/query", json.dumps({"sql": "SELECT count(*) FROM t"}), {"Authorization": f"Bearer {single}"})
            reply = connection.getresponse()
            demand(reply.status == 429 and reply.getheader("Retry-After"), f"a second statement got {reply.status} {reply.getheaders()}")
