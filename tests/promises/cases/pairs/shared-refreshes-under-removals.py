"""P2, P16, P17: gateways that share the refreshes of busy dashboards answer rightly through corrections, removals, erasure, renames and the loss of any of them."""
# Nightly: it takes longer than a few seconds.
import bisect
import collections
import threading
import time

from _pairs import Readings, answer_to

from lab import Cluster, case, demand

GATEWAYS = ("n0", "n1", "n2")
VIEW = "SELECT meter % 50 AS rest, count(*), sum(wh), max(wh), count(DISTINCT meter) AS meters FROM t GROUP BY 1"
DASHBOARDS = {f"{VIEW} ORDER BY 1": lambda lines: lines, f"{VIEW} ORDER BY 3 DESC, 1 LIMIT 3": lambda lines: sorted(lines, key=lambda line: -line[2])[:3]}


def lines_of(rows):
    groups = collections.defaultdict(list)
    for meter, _, wh in rows:
        groups[meter % 50].append((wh, meter))
    return sorted([rest, len(group), sum(wh for wh, _ in group), max(group)[0], len({meter for _, meter in group})] for rest, group in groups.items())


@case
def _():
    with Cluster(15, erase_within_ms=6000) as c:
        table, answers, states, is_over = Readings(c, "t", is_keyed=True), [], [(0, [])], threading.Event()
        c.sql(f"CREATE MATERIALIZED VIEW v AS {VIEW}")

        def note(snapshot):
            states.append((snapshot, lines_of(table.rows())))

        def watch(node, sql):
            while not is_over.wait(0.02):
                confirmed = states[-1][0]
                status, answer = c.ask(sql, node, trace=True)
                if status == 200:
                    answers.append((sql, confirmed, answer))
        for producer in range(10):
            note(table.send(f"p{producer}", range(30 * producer, 30 * producer + 30), 3, 2, 1))
        watchers = [threading.Thread(target=watch, args=(node, sql), daemon=True) for node in GATEWAYS for sql in DASHBOARDS]
        for watcher in watchers:
            watcher.start()
        for turn in range(1, 700):
            note(table.send("corrections", table.chance.sample(range(300), 25), table.chance.randint(1, 3)))
            if turn % 7 == 0:
                note(table.retract(*list(table.batches)[-table.chance.randint(1, 5)]))
            if turn % 45 == 0:
                snapshot = answer_to(c, f"DELETE FROM t WHERE meter % 50 = {turn % 50}")["snapshot"]
                table.forget(lambda meter, _: meter % 50 == turn % 50)
                note(snapshot)
            if turn in (100, 200, 300):
                c.pause(GATEWAYS[turn // 100 - 1])
                time.sleep(1.5)
                c.resume(*GATEWAYS)
            if turn == 350:
                c.sql("ALTER TABLE t RENAME ts TO at")
                c.sql("ALTER TABLE t RENAME at TO ts")
            if turn in (400, 500, 600):
                c.kill(node := GATEWAYS[turn // 100 - 4])
                c.start(node)
        is_over.set()
        for watcher in watchers:
            watcher.join()
        for sql, confirmed, answer in answers:
            due = DASHBOARDS[sql](states[bisect.bisect_right(states, answer["snapshot"], key=lambda state: state[0]) - 1][1])
            demand(answer["snapshot"] >= confirmed, f"an answer of snapshot {answer['snapshot']} came after {confirmed} was confirmed")
            demand(answer["rows"] == due, f"at {answer['snapshot']} it has {[row for row in answer['rows'] if row not in due][:3]} for {[row for row in due if row not in answer['rows']][:3]}")
        shared = sum(len(calls := answer["stats"].get("tree", [])) == 1 and calls[0]["child"] in GATEWAYS for _, _, answer in answers)
        print(f"{shared} of {len(answers)} answers called only another gateway")
        assert shared > 50, "no refresh was shared"
