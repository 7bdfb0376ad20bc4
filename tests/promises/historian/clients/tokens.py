"""Clients of a secure cluster that make tokens, use them at every door, and revoke them meanwhile.

An event "grant" makes a token, and a "revocation" is one try to end it. A "use" is one request with it, which `needs` a right and may name a `table`.
A use that changes something `adds` or `removes` a number of its own: a row, an offset's producer or another token's name.
A "tally" is the root token's reading of which of a token's numbers are there.
A use that `is_held` goes on with something that was begun earlier, and starts when it does so.
"""
import contextlib
import functools
import http.client
import itertools
import json
import threading
import time
import types

import psycopg

from .client import PATIENCE_S, Client, in_doubt, outcome_of

TABLES = {"guarded": "token INT, n INT", "bulk": "n INT"}
BULK_ROWS = 30_000
STREAM = "SELECT n, repeat('x', 2000) FROM bulk"  # 60 MB, which is far more than sockets hold.
GRANTS = [{"rights": ["admin"]}] * 3 + [{"rights": ["read", "write", "remove"]}, {"rights": ["read", "write", "remove"], "tables": list(TABLES)},
                                        {"rights": ["read"], "tables": ["bulk"]}, {"rights": ["write"]}]
CSV = {"Content-Type": "text/csv"}
numbers = itertools.count(1)


def prepare(stage):
    """Gives the secret of an admin's token that is never revoked."""
    for table, columns in TABLES.items():
        stage.insist("POST", "/v1/query", {"sql": f"CREATE TABLE IF NOT EXISTS {table} ({columns})"})
    stage.save("bulk", "p", 1, "n\n" + "".join(f"{n}\n" for n in range(BULK_ROWS)))
    return stage.insist("POST", "/v1/tokens", {"name": "lasting", "rights": ["admin"]})["token"]


class Keyholder(Client):
    pause_s = 0.5

    def __init__(self, shared, name):
        super().__init__(shared, name)
        self.token = self.stage.token

    def step(self):
        self.lend(self.stage.members(), self.stage.gateways())

    def lend(self, nodes, gateways, harm=contextlib.nullcontext, savers=1):
        """One token's life. It is used at `nodes`, and revoked and tallied at `gateways`, within `harm`."""
        if not (key := self.grant()):
            return
        user = User(self.shared, key, nodes)
        works = [user.over_http] * 2 + [user.saves] * savers + [user.in_sessions] + self.chance.sample(user.holds(), 3)
        threads = [threading.Thread(target=work, daemon=True) for work in works]
        for thread in threads:
            thread.start()
        try:
            time.sleep(self.chance.uniform(0.3, 1.5))
            with harm():
                key.is_ending.set()
                self.revoke(key, gateways)
                key.is_revoked.set()
                self.tally(key, gateways)
            time.sleep(1)
        finally:
            for signal in (key.is_ending, key.is_revoked, key.is_done):
                signal.set()
            for thread in threads:
                thread.join()
        self.tally(key, gateways)
        self.shared.revoked.append(key)

    def grant(self):
        number, grant = next(numbers), self.chance.choice(GRANTS)
        with self.record.timed("grant", token=number, node=self.gateway(), **grant) as event:
            data, _ = self.request(event, "POST", "/v1/tokens", json.dumps({"name": f"t{number}"} | grant))
        signals = {name: threading.Event() for name in ("is_ending", "is_revoked", "is_done")}
        return data and types.SimpleNamespace(number=number, secret=json.loads(data)["token"], saved=[], **signals)

    def revoke(self, key, gateways):
        for _ in self.attempts():
            with self.record.timed("revocation", token=key.number, node=self.chance.choice(gateways)) as event:
                self.request(event, "POST", f"/v1/tokens/t{key.number}/revoke")
            if not in_doubt(event):
                return

    def found(self, gateways):
        """An event with all numbers that are there, by their tokens, if they could be read."""
        def read(*request):
            data, _ = self.request(event, *request)
            return data and json.loads(data)
        with self.record.timed("chore", node=self.chance.choice(gateways)) as event:
            if ((rows := read("POST", "/v1/query", json.dumps({"sql": "SELECT token, n FROM guarded", "timeout_ms": 4000})))
                    and (offsets := read("GET", "/v1/tables/guarded/offsets")) and (tokens := read("GET", "/v1/tokens"))):
                names = [entry["producer"] for entry in offsets["offsets"]] + [entry["name"] for entry in tokens["tokens"]]
                return event, rows["rows"] + [list(map(int, name.split("-")[1:])) for name in names if name.startswith("by-")]

    def tally(self, key, gateways, others=()):
        for _ in self.attempts():
            if reading := self.found(gateways):
                event, pairs = reading
                for number in (each.number for each in (key, *others)):
                    self.record.add("tally", token=number, node=event["node"], start=event["start"], found=sorted(n for token, n in pairs if token == number))
                return

    def tally_all(self):
        if self.shared.revoked:
            self.tally(self.shared.revoked[0], self.stage.gateways(), self.shared.revoked[1:])

    def try_all(self):
        for key in self.shared.revoked:
            User(self.shared, key, self.stage.members()).constant()


class Ghost(Client):
    """Tries tokens that were revoked a while ago, which a node on an old disk may still know."""

    def step(self):
        if self.shared.revoked:
            user = User(self.shared, self.chance.choice(self.shared.revoked[-self.chance.choice([5, 10**6]):]), self.stage.members())
            self.chance.choice([user.constant, user.query, user.save, user.save, user.log_in_and_out])()


class User(Client):
    """The bearer of one token. It does not know its rights, and goes on after it has been refused."""

    def __init__(self, shared, key, nodes):
        super().__init__(shared, f"user-{next(numbers)}")
        self.key, self.token, self.nodes = key, key.secret, nodes

    def gateway(self):
        return self.chance.choice([node for node in self.stage.gateways() if node in self.nodes] or self.stage.gateways())

    def use(self, act, node, needs=None, table=None, **fields):
        return self.record.timed("use", token=self.key.number, act=act, node=node, needs=needs, table=table, **fields)

    def repeat(self, pause_s, *acts):
        while not self.key.is_done.wait(self.chance.uniform(0, 2 * pause_s)):
            self.chance.choice(acts)()

    def holds(self):
        return [self.held_stream, self.held_cursor, self.held_transaction, self.held_copy, self.held_session,
                *(functools.partial(act, is_held=True) for act in (self.save, self.insert, self.make_token))]

    def hold(self):
        """Until just after the revocation, or until about when it is made."""
        if self.chance.random() < 0.7:
            self.key.is_revoked.wait()
        else:
            self.key.is_ending.wait()
            time.sleep(self.chance.uniform(0, self.chance.choice([0.05, 1.3])))

    # HTTP

    def over_http(self):
        self.repeat(0.08, self.constant, self.query, self.query_another_table, self.listing, self.fetch, self.insert, self.move, self.make_token)

    def saves(self):
        self.repeat(0.03, self.save, self.save, self.retract)

    def send(self, act, needs, table, method, path, body=None, headers=None, node=None, is_held=False, **fields):
        node = node or self.gateway()
        if not is_held:
            with self.use(act, node, needs, table, **fields) as event:
                self.request(event, method, path, body, headers, patience_s=self.chance.choice([1, PATIENCE_S]))
            return event
        with contextlib.closing(self.stage.connection(node, PATIENCE_S)) as connection, contextlib.suppress(OSError):
            connection.request(method, path, body[:-1], self.credentials() | (headers or {}) | {"Content-Length": len(body)})
            self.hold()
            with self.use(f"the end of {act}", node, needs, table, is_held=True, **fields) as event:
                self.exchange(event, connection, lambda: connection.send(body[-1:].encode()))
            return event

    def sql(self, act, needs, table, sql, **fields):
        self.send(act, needs, table, "POST", "/v1/query", json.dumps({"sql": sql, "timeout_ms": 4000}), **fields)

    def constant(self):
        self.sql("a query of no table", None, None, "SELECT 1")

    def query(self):
        self.sql("a query", "read", "bulk", "SELECT count(*) FROM bulk")

    def query_another_table(self):
        self.sql("a query", "read", "rates", "SELECT count(*) FROM rates")

    def listing(self):
        self.send("a listing", None, "bulk", "GET", "/v1/tables/bulk/batches")

    def fetch(self):
        self.send("a fetch", "read", "bulk", "GET", self.batch_path("bulk", "p", 1), headers={"Accept": "text/csv"})

    def insert(self, **how):
        n = next(numbers)
        self.sql("an INSERT", "write", "guarded", f"INSERT INTO guarded VALUES ({self.key.number}, {n})", adds=n, is_statement=True, **how)

    def move(self):
        n = next(numbers)
        self.send("a move of an offset", "write", "guarded", "POST", f"/v1/tables/guarded/offsets/by-{self.key.number}-{n}", '{"from": 0, "to": 1}', adds=n)

    def make_token(self, **how):
        n = next(numbers)
        self.send("a request for a token", "admin", None, "POST", "/v1/tokens", json.dumps({"name": f"by-{self.key.number}-{n}", "rights": ["read"]}), adds=n, **how)

    def save(self, **how):
        n = next(numbers)
        event = self.send("a save", "write", "guarded", "PUT", self.batch_path("guarded", f"p{n % 16}", n), f"token,n\n{self.key.number},{n}\n", CSV,
                          self.chance.choice(self.nodes), adds=n, **how)
        if event and event["status"] == 200:
            self.key.saved.append(n)

    def retract(self):
        try:
            n = self.key.saved.pop()
        except IndexError:
            return
        self.send("a retraction", "remove", "guarded", "DELETE", self.batch_path("guarded", f"p{n % 16}", n), node=self.chance.choice(self.nodes), removes=n)

    def held_stream(self):
        node = self.gateway()
        with contextlib.closing(self.stage.connection(node, PATIENCE_S)) as connection, contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("POST", "/v1/query", json.dumps({"sql": STREAM, "timeout_ms": 60_000}), self.credentials() | {"Accept": "text/csv"})
            if (reply := connection.getresponse()).status == 200:
                reply.read(1000)
                self.key.is_revoked.wait()
                with self.use("the rest of a stream", node, "read", "bulk", is_held=True, status=0, code="no_reply", bytes=0) as event:
                    while piece := reply.read(1 << 18):
                        event["bytes"] += len(piece)
                    event["status"] = 200
                    del event["code"]

    # PostgreSQL

    def log_in(self):
        with self.use("a login", self.gateway(), status=200) as event:
            try:
                connection = self.stage.pg(event["node"], self.token, connect_timeout=3, options="-c statement_timeout=30000")
            except psycopg.Error as error:  # The driver does not tell the code of a failed login.
                return event.update(outcome_of(error), **{"status": 401, "code": "unauthenticated"} if "revoked" in str(error) else {})
        connection.node = event["node"]
        return connection

    def log_in_and_out(self):
        if connection := self.log_in():
            connection.close()

    @contextlib.contextmanager
    def session(self):
        """Any error ends it."""
        connection = self.log_in()
        with contextlib.suppress(psycopg.Error):
            yield connection
        if connection:
            connection.close()

    @contextlib.contextmanager
    def step_of(self, connection, act, needs=None, table=None, **fields):
        with self.use(act, connection.node, needs, table, is_held=True, status=200, **fields) as event:
            try:
                yield
            except psycopg.Error as error:
                event.update(outcome_of(error))
                raise

    def in_sessions(self):
        while not self.key.is_done.wait(0.1):
            with self.session() as connection:
                if connection:
                    self.repeat(0.05, functools.partial(self.query_in, connection), functools.partial(self.insert_in, connection))

    def query_in(self, connection):
        sql, needs, table = self.chance.choice([("SELECT count(*) FROM bulk", "read", "bulk"), ("SELECT 1", None, None),
                                                ("SELECT table_name FROM information_schema.tables", None, None)])
        with self.step_of(connection, "a query in a session", needs, table, sql=sql):
            connection.execute(sql, prepare=self.chance.random() < 0.5)

    def insert_in(self, connection):
        n = next(numbers)
        with self.step_of(connection, "an INSERT in a session", "write", "guarded", adds=n, is_statement=True):
            connection.execute(f"INSERT INTO guarded VALUES ({self.key.number}, {n})")

    def held_session(self):
        with self.session() as connection:
            if connection:
                self.query_in(connection)
                self.hold()
                self.query_in(connection)

    def held_cursor(self):
        with self.session() as connection:
            if connection:
                connection.execute(f"BEGIN; DECLARE rest CURSOR FOR SELECT n FROM bulk WHERE n < {self.chance.choice([10, BULK_ROWS])}; FETCH 1 FROM rest")
                self.hold()
                with self.step_of(connection, "a FETCH from a cursor", "read", "bulk"):
                    connection.execute("FETCH 1 FROM rest")

    def held_transaction(self):
        n = next(numbers)
        with self.session() as connection:
            if connection:
                connection.execute(f"BEGIN; INSERT INTO guarded VALUES ({self.key.number}, {n})")
                self.hold()
                with self.step_of(connection, "a COMMIT", "write", "guarded", adds=n, is_statement=True):
                    connection.execute("COMMIT")

    def held_copy(self):
        n = next(numbers)
        with self.session() as connection, contextlib.ExitStack() as copying:
            if connection:
                copying.enter_context(copying.enter_context(connection.cursor()).copy("COPY guarded FROM STDIN")).write_row((self.key.number, n))
                self.hold()
                with self.step_of(connection, "the end of a COPY", "write", "guarded", adds=n, is_statement=True):
                    copying.close()
