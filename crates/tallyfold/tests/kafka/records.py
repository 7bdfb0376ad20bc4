"""Records as other systems write them, and tables with a key. Avro is written by fastavro."""

import base64, datetime, decimal, http.server, io, json, random, struct, threading, time, uuid

import fastavro
from harness import Consumer, eventually, same, says

READINGS = "(meter_id BIGINT NOT NULL, ts TIMESTAMPTZ, kwh DECIMAL(12,3), note TEXT)"
NOON = datetime.datetime(2026, 3, 1, 12, tzinfo=datetime.UTC)
NOON_MS = int(NOON.timestamp()) * 1000


def readings(it):
    return it.rows(f"SELECT meter_id, to_char(ts, 'MM-DD HH24:MI:SS'), kwh::TEXT, note FROM {it.name} ORDER BY 1 LIMIT 99")


def letters(it):
    return dict(it.rows(f"SELECT kafka_offset, error FROM {it.name}_letters LIMIT 99"))


def fields_are_mapped_to_columns(pipe):
    it = pipe("mapped", 1, READINGS)
    first = {"meterId": 1, "at": NOON_MS, "reading": {"kwh": 0.125}, "firmware": "7"}
    it.send([json.dumps(first), '{"meterId": 2, "at": "2026-03-01T13:00:00Z", "reading": null}',
             '{"meterId": 3, "reading": {"kwh": "much"}}', '{"other": 4}'], key=lambda _: "north")
    mapping = ["--field=meter_id=meterId", "--field=ts=at", "--field=kwh=reading.kwh", "--field=note=@key", "--epoch=ms"]
    says(it.drain(*mapping), 'the field "firmware" fills no column')
    says(it.drain("--field=absent=x"), 'no column "absent"')
    same(it.drain(*mapping, "--ignore-extra-fields", "--dead-letter-table=mapped_letters"), None)
    same(readings(it), [[1, "03-01 12:00:00", "0.125", "north"], [2, "03-01 13:00:00", None, "north"]])
    same(sorted(letters(it)), [2, 3])


def defaults_and_checks_hold_for_records(pipe):
    it = pipe("declared", 1, "(n BIGINT CHECK (n > 0), note TEXT DEFAULT 'measured')")
    it.send([1, -2, '{"n": 3, "note": null}'])
    same(it.drain("--dead-letter-table=declared_letters"), None)
    same(it.rows("SELECT n, note FROM declared ORDER BY 1 LIMIT 9"), [[1, "measured"], [3, None]])
    same(list(letters(it)), [1])


def connects_envelope_has_logical_types(pipe):
    it = pipe("connect", 1, READINGS)
    fields = [{"field": "meter_id", "type": "int64"}, {"field": "ts", "type": "int64", "name": "io.debezium.time.MicroTimestamp"},
              {"field": "kwh", "type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "3"}}]
    schema = {"type": "struct", "fields": [{"field": "after", "type": "struct", "fields": fields}]}

    def row(meter, units):
        return {"meter_id": meter, "ts": NOON_MS * 1000, "kwh": base64.b64encode(units.to_bytes(3, signed=True)).decode()}
    it.send([json.dumps({"schema": schema, "payload": {"op": "c", "after": after}}) for after in [row(1, 70_001), row(2, -5), None]])
    same(it.drain("--format=connect", "--root=after", "--dead-letter-table=connect_letters"), None)
    same(readings(it), [[1, "03-01 12:00:00", "70.001", None], [2, "03-01 12:00:00", "-0.005", None]])
    says(letters(it)[2], 'no row at "after"')


class Registry(http.server.ThreadingHTTPServer):
    """The calls of a schema registry that a consumer makes."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            schema = self.server.schemas.get(self.path)
            if self.headers["Authorization"] != "Basic " + base64.b64encode(b"ada:secret").decode():
                status, body = 401, {"error_code": 401}
            elif self.server.is_away:
                self.server.turned_away += 1
                status, body = 503, {}
            elif self.path in self.server.replies:
                status, body = 200, self.server.replies[self.path]
            elif not self.path.startswith("/schemas/ids/"):
                status, body = 404, {"error_code": 404}
            else:
                status, body = (200, {"schema": json.dumps(schema)}) if schema else (404, {"error_code": 40403})
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        def log_message(self, *_):
            pass

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.schemas, self.replies, self.is_away, self.turned_away = {}, {}, False, 0
        self.flags = ["--format=avro", f"--schema-registry=http://127.0.0.1:{self.server_port}", "--registry-login=ada:secret"]
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def writer(self, **fields):
        """Registers a schema, and gives a function that writes a record of it."""
        id = len(self.schemas) + 1
        schema = {"type": "record", "name": "Reading", "fields": [{"name": name, "type": type} for name, type in fields.items()]}
        self.schemas[f"/schemas/ids/{id}"] = schema

        def write(**values):
            value = io.BytesIO()
            fastavro.schemaless_writer(value, schema, values)
            return struct.pack(">bI", 0, id) + value.getvalue()
        return write


def avro_follows_its_schemas(pipe):
    it, registry = pipe("avro", 1, READINGS), Registry()
    kwh = {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}
    old = registry.writer(meter_id="int", ts={"type": "long", "logicalType": "timestamp-millis"}, kwh=kwh)
    new = registry.writer(note={"type": "enum", "name": "Quality", "symbols": ["measured", "estimated"]}, meter_id="long", kwh=["null", "double"])
    named = registry.writer(meter_id="long", ts="long", note={"type": "string", "logicalType": "uuid"})
    first = old(meter_id=1, ts=NOON, kwh=decimal.Decimal("-1.25"))
    it.send([first, first[:-1], first + b"\0", b"\0\0\0\0\x63\2", b'{"meter_id": 9}', new(meter_id=2, note="estimated", kwh=0.1),
             new(meter_id=3, note="measured", kwh=None), named(meter_id=4, ts=NOON_MS, note=uuid.UUID(int=1))])
    flags = [*registry.flags, "--epoch=ms", "--dead-letter-table=avro_letters"]

    # No record is taken for bad because the registry refuses, is elsewhere, or is away.
    says(it.drain(*flags[:2], *flags[3:]), "401")
    says(it.drain(flags[0], flags[1] + "/elsewhere", *flags[2:]), "404")
    registry.is_away = True
    consumer = Consumer(it, *flags, "--linger-ms=50")
    eventually("it asks again", lambda: registry.turned_away > 1)
    same((readings(it), letters(it)), ([], {}))
    registry.is_away = False
    eventually("the offset", lambda: consumer.metric("offset"), 8)
    consumer.kill()
    same(sorted(letters(it)), [1, 2, 3, 4])
    same(readings(it), [[1, "03-01 12:00:00", "-1.250", None], [2, None, "0.100", "estimated"], [3, None, None, "measured"],
                        [4, "03-01 12:00:00", None, str(uuid.UUID(int=1))]])


def avro_may_be_nested(pipe):
    it, registry = pipe("nested", 1, READINGS), Registry()
    reading = {"type": "record", "name": "Value", "fields": [{"name": "kwh", "type": "double"}]}
    write = registry.writer(meterId="long", reading=["null", reading], tags={"type": "array", "items": "string"})
    it.send([write(meterId=1, reading={"kwh": 2.5}, tags=["a"]), write(meterId=2, reading=None, tags=[])])
    same(it.drain(*registry.flags, "--field=meter_id=meterId", "--field=kwh=reading.kwh", "--field=note=@offset", "--ignore-extra-fields"), None)
    same(readings(it), [[1, None, "2.500", "0"], [2, None, None, "1"]])


def the_last_record_of_each_key_wins_while_consumers_are_killed(pipe):
    it = pipe("keyed", 2, "(k BIGINT PRIMARY KEY, n BIGINT)")
    it.cluster.ask("CREATE MATERIALIZED VIEW keyed_total AS SELECT count(*) AS keys, sum(n) AS total FROM keyed")
    rng, last, producer = random.Random(1), {}, it.producer()
    consumers = [Consumer(it, "--linger-ms=20") for _ in range(2)]
    for round in range(20):
        # A few keys are far busier than the rest, so that one batch has them many times.
        rows = [{"k": int(rng.paretovariate(0.4)) % 5000 * 2 + round % 2, "n": round * 300 + at} for at in range(300)]
        it.send(map(json.dumps, rows), round % 2, producer)
        last.update((row["k"], row["n"]) for row in rows)
        time.sleep(rng.random() / 2)
        consumers.pop(rng.randrange(2)).kill()
        consumers.append(Consumer(it, "--linger-ms=20"))
    same(it.drain(), None)
    for consumer in consumers:
        consumer.check_is_running()
        consumer.kill()
    same(it.rows("SELECT k, n FROM keyed ORDER BY 1 LIMIT 99999"), sorted(map(list, last.items())))
    same(it.rows("SELECT keys, total::BIGINT FROM keyed_total"), [[len(last), sum(last.values())]])


TESTS = [
    fields_are_mapped_to_columns,
    defaults_and_checks_hold_for_records,
    connects_envelope_has_logical_types,
    avro_follows_its_schemas,
    avro_may_be_nested,
    the_last_record_of_each_key_wins_while_consumers_are_killed,
]
