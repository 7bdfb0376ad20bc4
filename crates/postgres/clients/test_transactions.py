"""Transactions under load while nodes are killed and paused, judged from what the clients saw.

Each writer replaces its generation of two tables and a view by the next, in one transaction.
FAULTS sets how many nodes are harmed, one after another, and SEED which and how.
"""

import collections, http.client, itertools, json, os, random, signal, threading, time, unittest
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import Cluster

FAULTS = int(os.environ.get("FAULTS", 4))
SEED = int(os.environ.get("SEED", 1))
WRITERS = 6
NAMES = "SELECT relname FROM pg_class WHERE relname LIKE 'w%'"


def create(db, writer, generation):
    for part in "ab":
        db.execute(f"CREATE TABLE w_{writer}_{generation}_{part} (n INT)")
    db.execute(f"CREATE MATERIALIZED VIEW w_{writer}_{generation}_v AS SELECT sum(n) FROM w_{writer}_{generation}_a")


def parts_of(db, writer):
    """The writer's tables and views, as sorted pairs of a generation and a letter."""
    names = [name.split("_") for name, in db.execute(NAMES)]
    return sorted((int(generation), part) for _, owner, generation, part in names if int(owner) == writer)


class Run:
    def __init__(self):
        self.cluster = Cluster(3)
        self.is_over = threading.Event()
        self.outcomes = {(writer, 0): "committed" for writer in range(WRITERS)}
        self.acknowledged = [0] * WRITERS
        # A read is its writer, the generation that was acknowledged before it began, and what it saw.
        self.reads = []
        self.cluster.ask("CREATE TABLE kept (n INT)")
        with self.connect(0) as db:
            for writer in range(WRITERS):
                create(db, writer, 0)

    def connect(self, gateway, **options):
        return psycopg.connect(f"postgresql://{self.cluster.nodes[gateway]['pg']}",
                               options="-c statement_timeout=2s -c client_min_messages=error", **options)

    def turns(self):
        return itertools.takewhile(lambda _: not self.is_over.is_set(), itertools.count(1))

    def write(self, writer):
        chance = random.Random(f"{SEED} {writer}")
        for generation in self.turns():
            key = writer, generation
            self.outcomes[key] = "rolled back"
            ending = chance.choice(["commit", "commit", "rollback", "close"])
            try:
                with self.connect(chance.randrange(3)) as db:
                    old = parts_of(db, writer)[0][0]
                    db.execute(f"DROP TABLE w_{writer}_{old}_a; DROP TABLE w_{writer}_{old}_b")
                    create(db, writer, generation)
                    if ending == "commit":
                        self.outcomes[key] = "unknown"
                        db.commit()
                        self.outcomes[key] = "committed"
                        self.acknowledged[writer] = generation
                    else:
                        db.execute("DROP TABLE kept")
                        getattr(db, ending)()
            except psycopg.Error as error:
                if error.sqlstate not in (None, "08007"):
                    self.outcomes[key] = "rolled back"
                time.sleep(0.02)

    def read_once(self, db, writer):
        self.reads.append((writer, self.acknowledged[writer], parts_of(db, writer)))

    def read(self, gateway):
        for _ in self.turns():
            try:
                with self.connect(gateway, autocommit=True) as db:
                    for turn in self.turns():
                        self.read_once(db, turn % WRITERS)
            except psycopg.Error:
                time.sleep(0.02)

    def produce(self, producer):
        """Sends each batch of one row until it is acknowledged, and gives their number."""
        saved = 0
        for _ in self.turns():
            while not self.try_to_save(f"p{producer}/{saved}"):
                time.sleep(0.02)
            saved += 1
        return saved

    def try_to_save(self, batch):
        try:
            return self.cluster.put("kept", batch, "n\n1\n")
        except (OSError, http.client.HTTPException) as error:
            if getattr(error, "code", None) == 404:
                raise

    def harm(self):
        chance = random.Random(SEED)
        for _ in range(FAULTS):
            time.sleep(1)
            with open(self.cluster.dir + "/cluster.json") as plan:
                pid = chance.choice(json.load(plan)["nodes"])["pid"]
            if chance.random() < 0.7:
                os.kill(pid, signal.SIGKILL)
                time.sleep(1.5)
                assert self.cluster.command("up").returncode == 0
            else:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(3)
                os.kill(pid, signal.SIGCONT)


class Transactions(unittest.TestCase):
    def test_none_is_lost_revived_or_seen_in_part(self):
        run = Run()
        with ThreadPoolExecutor(WRITERS + 5) as pool:
            clients = [pool.submit(run.write, writer) for writer in range(WRITERS)]
            clients += [pool.submit(run.read, gateway) for gateway in range(3)]
            producers = [pool.submit(run.produce, producer) for producer in range(2)]
            try:
                run.harm()
            finally:
                run.is_over.set()
        for client in clients:
            client.result()
        saved = sum(producer.result() for producer in producers)
        with psycopg.connect(run.cluster.url) as db:
            self.assertEqual(db.execute("SELECT count(*) FROM kept").fetchone(), (saved,))
            for writer in range(WRITERS):
                run.read_once(db, writer)

        self.assertNotIn(0, run.acknowledged)
        for writer, acknowledged, parts in run.reads:
            generation = parts[0][0]
            self.assertEqual(parts, [(generation, part) for part in "abv"])
            self.assertGreaterEqual(generation, acknowledged)
            self.assertNotEqual(run.outcomes[writer, generation], "rolled back")
        print(dict(collections.Counter(run.outcomes.values())), f"{len(run.reads)} reads, {saved} batches")
