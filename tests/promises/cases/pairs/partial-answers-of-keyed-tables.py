"""P26, P27, P61, P62: with one partition dark, a keyed table's answers have only rows that count, agree with each other, and say what they lack.
missing-counts-superseded-rows.py checks the number of those rows."""
# Nightly: it takes longer than a few seconds.
import collections

from _pairs import Readings, answer_to, hours_ago

from lab import Cluster, case, demand

ROWS = f"SELECT meter, (extract(epoch FROM TIMESTAMP '{hours_ago(0)}' - ts) / 3600)::INT, wh FROM t"
SUMS = "SELECT meter, count(*), sum(wh) FROM t GROUP BY 1"


@case
def _():
    with Cluster(9) as c:
        table = Readings(c, "t", is_keyed=True)
        c.sql(f"CREATE MATERIALIZED VIEW sums AS {SUMS}")
        for hour in range(20, 8, -1):
            for nth in range(6):  # Half way, the meters move on to the next producer.
                table.send(f"p{(nth + (hour < 15)) % 6}", range(100 * nth, 100 * nth + 100), hour)
            table.send("corrections", table.chance.sample(range(600), 40), table.chance.randint(hour, 20))
        table.retract("corrections", 20)
        counting = set(table.rows())
        answer_to(c, SUMS)
        for partition in [it for it in c.state()["partitions"] if "n0" not in it["replicas"]]:
            voters = {node["id"] for node in c.state()["nodes"] if node["voter"]}
            if 2 * len(voters & set(partition["replicas"])) >= len(voters):
                continue
            c.kill(*partition["replicas"])
            answer = answer_to(c, ROWS, on_unreachable="partial")
            rows = set(map(tuple, answer["rows"]))
            lacking = counting - rows
            print(f"without partition {partition['id']}, {len(lacking)} rows are lacking: {answer['missing']}")
            demand(rows <= counting and len(rows) == len(answer["rows"]), f"a partial answer has rows that do not count: {list(rows - counting)[:4]}")
            demand(lacking and not answer["complete"], "the answer lacks nothing, or does not say so")
            entry, = answer["missing"]
            demand(entry.get("rows_at_most", entry.get("rows")) >= len(lacking), f"{len(lacking)} rows are lacking, and it says {entry}")
            first, last = (entry["times"][end][:19] for end in ("first", "last"))
            demand(all(first <= hours_ago(hour).isoformat() <= last for _, hour, _ in lacking), f"lacking rows lie outside {entry}")

            def agrees(sql, of_rows):
                for cache in (True, False):
                    answer = answer_to(c, sql, on_unreachable="partial", cache=cache)
                    demand(sorted(answer["rows"]) == sorted(of_rows(counting if answer["complete"] else rows)), f"{sql} disagrees with the rows: {str(answer)[:400]}")

            def sums_of(rows):
                values = collections.defaultdict(list)
                for meter, _, wh in rows:
                    values[meter].append(wh)
                return [[meter, len(whs), sum(whs)] for meter, whs in values.items()]
            for sql in (SUMS, "SELECT * FROM sums"):
                agrees(sql, sums_of)
            agrees("SELECT count(*) FROM t", lambda rows: [[len(rows)]])
            agrees("SELECT count(DISTINCT meter) FROM t", lambda rows: [[len(sums_of(rows))]])
            agrees(f"{SUMS} ORDER BY 3 DESC, 1 LIMIT 10", lambda rows: sorted(sums_of(rows), key=lambda line: (-line[2], line[0]))[:10])
            for meter in range(7, 600, 100):
                agrees(f"{ROWS} WHERE meter = {meter}", lambda rows: [list(row) for row in rows if row[0] == meter])
            meter, hour, _ = min(lacking)
            for sql in (f"INSERT INTO t VALUES ({meter}, '{hours_ago(hour)}', -1)", f"UPDATE t SET wh = -1 WHERE meter = {meter}"):
                demand(c.ask(sql, on_unreachable="partial", timeout_ms=3000)[0] != 200, f"{sql} was confirmed without the key's owner")
            c.start(*partition["replicas"])
            demand(c.healthy() and set(map(tuple, answer_to(c, ROWS)["rows"])) == counting, "afterwards the table has other rows")
            return
        raise RuntimeError("every partition has most of the voters")
