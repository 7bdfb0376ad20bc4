"""P63: racing clients lose no update and insert no key twice, writes to different rows do not conflict, and live batches starve nobody."""
# Nightly: it takes longer than a few seconds.
import collections
import concurrent.futures
import itertools
import threading
import time

import psycopg

from lab import Cluster, case, demand

CLIENTS, ROUNDS = 6, 12
NOON = "2026-01-01 12:00:00Z"


def race(cluster, client):
    """What each of several clients, at different gateways, returns."""
    def run(nth):
        with cluster.pg(f"n{nth % 3}") as connection:
            return client(connection, nth)
    began = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(CLIENTS) as pool:
        results = list(pool.map(run, range(CLIENTS)))
    print(f"{time.monotonic() - began:6.2f} s  {client.__qualname__.split('.')[0]}")
    return results


def count_up(cluster, table):
    def client(connection, nth):
        seen = []
        while len(seen) < ROUNDS:
            if nth % 2:
                seen += connection.execute(f"UPDATE {table} SET n = n + 1 WHERE meter = %s RETURNING n", [0]).fetchone()
                continue
            try:
                with connection.transaction():
                    [n] = connection.execute(f"UPDATE {table} SET n = n + 1 WHERE meter = 0 RETURNING n").fetchone()
                seen.append(n)
            except psycopg.errors.SerializationFailure:
                pass
        return seen
    seen = sorted(itertools.chain(*race(cluster, client)))
    demand(seen == list(range(1, CLIENTS * ROUNDS + 1)), f"{table}: the increments returned {seen}")
    rows = cluster.rows(f"SELECT n FROM {table} WHERE meter = 0")
    demand(rows == [[CLIENTS * ROUNDS]], f"{table}: the counter is {rows}")


def own_rows(cluster, table):
    def client(connection, nth):
        for _ in range(ROUNDS):
            try:
                with connection.transaction():
                    connection.execute(f"UPDATE {table} SET n = n + 1 WHERE meter = %s", [nth + 1])
                    connection.execute(f"SELECT n FROM {table} WHERE meter = %s", [nth + 1])
            except psycopg.errors.SerializationFailure as error:
                demand(False, f"{table}: writes to different rows conflict: {error}")
    race(cluster, client)
    rows = cluster.rows(f"SELECT n FROM {table} WHERE meter BETWEEN 1 AND {CLIENTS}")
    demand(rows == [[ROUNDS]] * CLIENTS, f"{table}: the clients' own rows are {rows}")


def unique_inserts(cluster):
    def client(connection, nth):
        won = []
        for meter in range(100, 100 + ROUNDS):
            try:
                connection.execute("INSERT INTO keyed VALUES (%s, %s, %s)", [meter, NOON, nth])
                won.append([meter, nth])
            except psycopg.errors.UniqueViolation:
                pass
            connection.execute(f"INSERT INTO keyed VALUES (99, '{NOON}', 1) ON CONFLICT (meter, ts) DO UPDATE SET n = keyed.n + 1")
        return won
    won = sorted(itertools.chain(*race(cluster, client)))
    demand(won == cluster.rows("SELECT meter, n FROM keyed WHERE meter BETWEEN 100 AND 999 ORDER BY 1") and len(won) == ROUNDS, f"these inserts won: {won}")
    demand(cluster.rows("SELECT n FROM keyed WHERE meter = 99") == [[CLIENTS * ROUNDS]], "an upsert was lost")


def batch_in_between(cluster):
    for seq, sql in enumerate(["UPDATE keyed SET n = 1 WHERE meter = 50", "DELETE FROM keyed WHERE meter = 50", f"INSERT INTO keyed VALUES (51, '{NOON}', 1)"]):
        meter = 50 + sql.startswith("INSERT")
        cluster.save("keyed", "before", seq, f"meter,ts,n\n50,{NOON},-1\n")
        with cluster.pg(autocommit=False) as connection:
            connection.execute(sql)
            cluster.save("keyed", "between", seq, f"meter,ts,n\n{meter},{NOON},77\n", node="n1")
            try:
                connection.commit()
                demand(False, f"it has committed over a batch: {sql}")
            except psycopg.errors.SerializationFailure:
                pass
        demand(cluster.rows(f"SELECT n FROM keyed WHERE meter = {meter}") == [[77]], f"the batch's row is gone after {sql}")


def body():
    with Cluster(6) as cluster:
        for table, key in (("keyed", ", PRIMARY KEY (meter, ts)"), ("plain", "")):
            cluster.sql(f"CREATE TABLE {table} (meter INT, ts TIMESTAMP, n INT{key}) WITH (time_column = 'ts')")
            cluster.sql(f"INSERT INTO {table} SELECT meter, '{NOON}', 0 FROM generate_series(0, {CLIENTS}) AS meter")
        stop, sent = threading.Event(), collections.Counter()

        def feed(table, nth):
            # Other meters, at the very time of the rows that are updated.
            while not stop.is_set():
                sent[table, nth] += 1
                cluster.save(table, f"live{nth}", sent[table, nth], f"meter,ts,n\n{1000 + nth},{NOON},{sent[table, nth]}\n", node=f"n{nth}")

        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            feeds = [pool.submit(feed, *it) for it in (("keyed", 0), ("keyed", 1), ("keyed", 2), ("plain", 0))]
            try:
                for table in ("keyed", "plain"):
                    count_up(cluster, table)
                    own_rows(cluster, table)
                unique_inserts(cluster)
                batch_in_between(cluster)
            finally:
                stop.set()
            [it.result() for it in feeds]
        print("batches meanwhile:", dict(sent))
        newest = cluster.rows("SELECT n FROM keyed WHERE meter >= 1000 ORDER BY meter")
        demand(newest == [[sent["keyed", nth]] for nth in range(3)], f"the live meters have {newest}")


case(body)
