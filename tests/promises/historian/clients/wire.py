"""A client that writes PostgreSQL's messages by hand, to do with portals, cursors and parameters what psycopg does not.

Each scene is a transaction that is never committed, on a table that therefore stays empty.
"""
import contextlib
import socket
import struct

from .client import PATIENCE_S, Client, outcome_of

SYNC = (b"S", b"")


class Refusal(Exception):
    def __init__(self, body):
        fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
        super().__init__(fields[b"M"])
        self.sqlstate = fields[b"C"]


def query(sql):
    return b"Q", sql.encode() + b"\0"


def bind(portal, sql, *binary_values):
    """A Parse that states no types, and a Bind."""
    values = b"".join(struct.pack("!i", len(value)) + value for value in binary_values)
    return (b"P", f"\0{sql}\0".encode() + bytes(2)), (b"B", f"{portal}\0\0".encode() + struct.pack("!hhh", 1, 1, len(binary_values)) + values + bytes(2))


def execute(portal, most_rows=0):
    return b"E", f"{portal}\0".encode() + struct.pack("!i", most_rows)


class Wire:
    def __init__(self, stage, node, token):
        host, port = stage.nodes[node]["pg"].rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=PATIENCE_S)
        if stage.tls:
            self.socket.sendall(struct.pack("!ii", 8, 80877103))
            self.socket.recv(1)
            self.socket = stage.tls.wrap_socket(self.socket)
        self.file = self.socket.makefile("rb")
        self.send((b"", struct.pack("!i", 3 << 16) + b"user\0tallyfold\0database\0tallyfold\0\0"), *([(b"p", token.encode() + b"\0")] if token else []))

    def close(self):
        self.file.close()
        self.socket.close()

    def read(self, length):
        if len(data := self.file.read(length)) < length:
            raise ConnectionError("the gateway has hung up")
        return data

    def send(self, *messages):
        """The numbers in the rows, of one column each, that come before the gateway is ready again."""
        self.socket.sendall(b"".join(kind + struct.pack("!i", len(body) + 4) + body for kind, body in messages))
        numbers, refusal = [], None
        while True:
            kind, length = struct.unpack("!ci", self.read(5))
            body = self.read(length - 4)
            if kind == b"D":
                numbers.append(int(body[6:]))
            elif kind == b"E":
                refusal = Refusal(body)
            elif kind == b"Z" and refusal:
                raise refusal
            elif kind == b"Z":
                return numbers


class Driver(Client):
    pause_s = 0.5

    def step(self):
        play, promises, due, must_answer, why = self.chance.choice([
            (self.write_after_bind, [21], [[1, 2, 3, 4]], True, "a portal has not the rows of when it was bound"),
            (self.roll_back_under_portal, [36], [], False, "a portal gives rows that were rolled back"),
            (self.break_off_fetch, [19], [[1, 2], [1, 20001]], False, "a cursor goes on neither after the rows that were sent nor after those that were asked for"),
            (self.bind_binary_value, [21], [[825373492]], True, "a binary parameter is read as something else"),
        ])
        with self.record.timed("scene", node=self.gateway(), promises=promises, due=due, must_answer=must_answer, why=why) as event:
            try:
                with contextlib.closing(Wire(self.stage, event["node"], self.token)) as wire:
                    wire.send(query("BEGIN; INSERT INTO wired VALUES (1), (2), (3), (4)"))
                    event.update(rows=play(wire), status=200)
            except Refusal as refusal:
                event.update(outcome_of(refusal))
            except OSError as error:
                event.update(status=0, code="no_reply", message=repr(error))

    def write_after_bind(self, wire):
        wire.send(*bind("p", "SELECT n FROM wired ORDER BY n"), SYNC)
        wire.send(query("INSERT INTO wired VALUES (5)"))
        return wire.send(execute("p", 2), SYNC) + wire.send(execute("p"), SYNC)

    def roll_back_under_portal(self, wire):
        wire.send(query("SAVEPOINT s; INSERT INTO wired VALUES (5), (6)"))
        wire.send(*bind("p", "SELECT n FROM wired WHERE n > 4"), execute("p", 1), SYNC)
        wire.send(query(self.chance.choice(["ROLLBACK TO s", "ROLLBACK AND CHAIN"])))
        return wire.send(execute("p"), SYNC)

    def break_off_fetch(self, wire):
        wire.send(query("DECLARE c CURSOR FOR SELECT n FROM generate_series(1, 30000) AS n; SAVEPOINT s"))
        first = wire.send(*bind("p", "FETCH 20000 FROM c"), execute("p", 1), SYNC)
        return first + wire.send(query("ROLLBACK TO s; FETCH 1 FROM c"))

    def bind_binary_value(self, wire):
        wire.send(*bind("", "INSERT INTO wired VALUES ($1)", b"1234"), execute(""), SYNC)
        return wire.send(query("SELECT max(n) FROM wired"))
