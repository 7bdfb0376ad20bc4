"""Rounds of batches from many producers, each of which has some meters of one district, and the right answers for them."""
import datetime as dt
import json
import multiprocessing
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from lab import demand

SHARES = np.r_[0.35, 0.65 / np.arange(1, 100) / (1 / np.arange(1, 100)).sum()]
BEGIN, STEP = dt.datetime(2026, 12, 1), dt.timedelta(minutes=5)
TICKS = 3  # The readings of a meter in one batch.


class Fleet:
    def __init__(self, cluster, producers, meters, keyed=False):
        self.c, self.rng = cluster, np.random.default_rng()
        self.district = self.rng.permutation(np.searchsorted(SHARES.cumsum(), (np.arange(producers) + 0.5) / producers))
        self.ids = self.rng.choice(40_000_000, (producers, meters), replace=False) + 1
        self.level, self.sums = self.rng.normal(6, 0.6, self.ids.shape), []
        cluster.sql(f"""CREATE TABLE readings (meter_id BIGINT NOT NULL, district TEXT NOT NULL, feeder INT, ts TIMESTAMP NOT NULL, wh INT
            {", PRIMARY KEY (meter_id, ts)" * keyed}) WITH (time_column = 'ts', cluster_by = 'district')""")

    def start_of(self, round):
        return BEGIN + round * TICKS * STEP

    def send_round(self, processes=3, threads=200):
        seq, senders = len(self.sums), processes * threads
        wh = np.exp(self.level + self.rng.normal(0, 0.5, (TICKS, *self.ids.shape))).astype(np.int64)
        times = [str(self.start_of(seq) + tick * STEP) for tick in range(TICKS)]

        def send(first):
            connection = self.c.connection(f"n{first % 3}", 60)
            for producer in range(first, len(self.ids), senders):
                ids, district, path = self.ids[producer].tolist(), self.district[producer], f"/v1/tables/readings/batches/c{producer}/{seq}"
                csv = "meter_id,district,feeder,ts,wh\n" + "".join(
                    f"{id},d{district:03},{(producer * len(ids) + nth) // min(8, len(ids))},{time},{value}\n"
                    for time, values in zip(times, wh[:, producer].tolist()) for nth, (id, value) in enumerate(zip(ids, values)))
                connection.request("PUT", path, csv.encode(), {"Content-Type": "text/csv"})
                reply = connection.getresponse()
                reply.read()
                if reply.status != 200:
                    self.c.save("readings", f"c{producer}", seq, csv)

        def send_share(nth):
            list(ThreadPoolExecutor(threads).map(send, range(nth, senders, processes)))
        children = [multiprocessing.get_context("fork").Process(target=send_share, args=(nth,)) for nth in range(processes)]
        for child in children:
            child.start()
        for child in children:
            child.join()
            assert child.exitcode == 0
        self.sums.append(wh.sum(0))

    def bytes_moved(self, rounds):
        """What three queries over the last so many rounds move. Each is new to the caches, and its answer is checked."""
        sums = sum(self.sums[-rounds:])
        window = f"FROM readings WHERE wh > {-self.rng.integers(1, 1 << 30)} AND ts >= TIMESTAMP '{self.start_of(len(self.sums) - rounds)}'"
        top = sorted(zip(self.ids.ravel().tolist(), sums.ravel().tolist()), key=lambda it: (-it[1], it[0]))[:100]
        feeders = enumerate(sums.reshape(-1, min(8, sums.shape[1])).sum(1).tolist())
        queries = {"top meters": (f"SELECT meter_id, sum(wh) {window} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100", top),
                   "by feeder": (f"SELECT feeder, sum(wh), approx_count_distinct(meter_id), approx_quantile(wh, 0.5) {window} GROUP BY 1 ORDER BY 1", feeders),
                   "distinct meters": (f"SELECT count(DISTINCT meter_id), sum(wh) {window}", [(self.ids.size, sums.sum())])}
        moved = {}
        for name, (sql, expected) in queries.items():
            answer = self.c.insist("POST", "/v1/query", json.dumps({"sql": sql}))
            demand([(int(row[0]), int(row[1])) for row in answer["rows"]] == list(expected), f"a wrong answer to {sql}")
            moved[name] = answer["stats"]["bytes_moved"]
        return moved

    def partition_rows(self):
        return np.array([it["rows"] for it in self.c.state()["partitions"]])
