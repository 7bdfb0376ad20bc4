"""Messages with many points, and topics of changes. Protobuf is written by Google's library, from protoc's descriptors."""

import datetime, json, pathlib, random, shlex, struct, subprocess, tempfile, time

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from grpc_tools import protoc
from harness import Consumer, same, says
from records import NOON, NOON_MS, READINGS, Registry, letters, readings

CONTRACTS = "(meter_id BIGINT PRIMARY KEY, supplier TEXT, deleted BOOLEAN)"
POINTS = ["--unnest=points", "--field=ts=points.ts", "--field=kwh=points.kwh"]


def contracts(it):
    return it.rows(f"SELECT meter_id, supplier, deleted FROM {it.name} ORDER BY 1 LIMIT 9999")


def send_pairs(it, pairs, producer=None):
    """Keys and values, of which a dictionary stands for its JSON."""
    producer = producer or it.producer()
    for pair in pairs:
        key, value = (json.dumps(part) if isinstance(part, dict) else part for part in pair)
        producer.produce(it.name, value, key, 0)
    same(producer.flush(60), 0)


def the_points_of_a_message_are_saved_together_or_not_at_all(pipe):
    it = pipe("points", 1, READINGS)
    def message(meter, *wh, **more):
        return json.dumps({"meterId": meter, "start": NOON.isoformat(), "step": "PT15M", **more,
                           "days": [{"points": [{"position": n + 1, "wh": it} for n, it in enumerate(wh)]}]})
    it.send([message(1, 250, None), message(2, 1, "ERR"), message(3), message(4, 0), '{"meterId": 5}', '{"meterId": 6, "day": []}',
             '{"meterId": 7, "days": [{"pts": [{}]}]}', '{"meterId": 8, "days": [3]}'])
    flags = ["--unnest=days.points", "--field=meter_id=meterId", "--transform=kwh=days.points.wh::numeric / 1000", "--transform=note='m' || meterId",
             '--transform=ts=start::timestamptz + ("days.points.position"::int - 1) * step::interval']
    says(it.drain("--unnest=days", "--field=meter_id=meterId"), "no column reads the items")
    for wrong, why in ("now()", "now"), ("sum(x::int)", "sum"), ("(SELECT 1)", "subquery"), ("1; DROP TABLE points", "expected EOF"), ("nothing(x)", "nothing"):
        says(it.drain(f"--transform=note={wrong}"), why)
    says(it.drain(*flags), "offset 1: --transform kwh")
    same(it.drain(*flags, "--ignore-extra-fields", "--dead-letter-table=points_letters"), None)
    same(readings(it), [[1, "03-01 12:00:00", "0.250", "m1"], [1, "03-01 12:15:00", None, "m1"], [4, "03-01 12:00:00", "0.000", "m4"]])
    same(sorted(letters(it)), [1, 5, 6, 7])


def the_documents_example_works(pipe):
    lines = (pathlib.Path(__file__).parents[4] / "docs/kafka.md").read_text().splitlines()
    at = next(at for at, line in enumerate(lines) if line.startswith("For messages like"))
    it = pipe("documented", 1, READINGS)
    it.send([lines[at].split("`")[1]])
    same(it.drain(*shlex.split(lines[at + 3])), None)
    same(readings(it), [[7, "03-01 12:00:00", "0.250", None]])


def a_small_message_with_vast_rows_is_a_dead_letter(pipe):
    it = pipe("vast", 1, READINGS)
    it.send([json.dumps({"meter_id": 1, "note": "x" * 400_000, "points": [{}] * 100_000}), '{"meter_id": 2, "points": [{"kwh": 1}]}'])
    same(it.drain(*POINTS, "--dead-letter-table=vast_letters"), None)
    same(readings(it), [[2, None, "1.000", None]])
    says(letters(it)[0], "its rows take over")


def avro_has_arrays_within_arrays(pipe):
    it, registry = pipe("avro_points", 1, READINGS), Registry()
    point = {"type": "record", "name": "Point", "fields": [{"name": "ts", "type": {"type": "long", "logicalType": "timestamp-millis"}}, {"name": "wh", "type": "int"}]}
    day = {"type": "record", "name": "Day", "fields": [{"name": "quality", "type": "string"}, {"name": "points", "type": ["null", {"type": "array", "items": point}]}]}
    write = registry.writer(meter_id="long", days={"type": "array", "items": day})
    def points(*minutes):
        return [{"ts": NOON + datetime.timedelta(minutes=it), "wh": it} for it in minutes]
    it.send([write(meter_id=1, days=[{"quality": "a", "points": points(1, 2)}, {"quality": "b", "points": None}, {"quality": "c", "points": points(3)}]),
             write(meter_id=2, days=[]), write(meter_id=3, days=[{"quality": "d", "points": points(4)}]), registry.writer(meter_id="long")(meter_id=4)])
    same(it.drain(*registry.flags, "--unnest=days.points", "--field=ts=days.points.ts", "--transform=kwh=days.points.wh::numeric / 1000",
                  "--transform=note=days.quality || \"@offset\"", "--dead-letter-table=avro_points_letters"), None)
    same(sorted(readings(it)), [[1, "03-01 12:01:00", "0.001", "a0"], [1, "03-01 12:02:00", "0.002", "a0"], [1, "03-01 12:03:00", "0.003", "c0"],
                                [3, "03-01 12:04:00", "0.004", "d2"]])
    says(letters(it)[3], 'no field "days.points" to unnest')


def message_classes(files):
    """Gives the class for a message's name."""
    with tempfile.TemporaryDirectory() as folder:
        for name, text in files.items():
            pathlib.Path(folder, name).write_text(text)
        own = pathlib.Path(protoc.__file__).parent / "_proto"
        same(protoc.main(["protoc", f"-I{folder}", f"-I{own}", "--include_imports", f"-o{folder}/all", *files]), 0)
        pool = descriptor_pool.DescriptorPool()
        for file in descriptor_pb2.FileDescriptorSet.FromString(pathlib.Path(folder, "all").read_bytes()).file:
            pool.Add(file)
    return lambda name: message_factory.GetMessageClass(pool.FindMessageTypeByName(name))


def protobuf_follows_its_schema_and_imports(pipe):
    it, registry = pipe("protobuf", 1, READINGS), Registry()
    files = {"point.proto": """syntax = "proto3"; import "google/protobuf/timestamp.proto"; import "google/protobuf/wrappers.proto";
                 message Point { google.protobuf.Timestamp ts = 1; optional float kwh = 2; Quality quality = 3; google.protobuf.StringValue remark = 4; }
                 enum Quality { MEASURED = 0; ESTIMATED = 1; }""",
             "day.proto": """syntax = "proto3"; import "point.proto";
                 message Other { string name = 1; message Day { uint64 meter_id = 1; repeated Point points = 2; map<int32, string> tags = 3; } }"""}
    registry.replies["/subjects/a%2Fpoint/versions/2"] = {"schemaType": "PROTOBUF", "schema": files["point.proto"]}
    registry.replies["/schemas/ids/1"] = {"schemaType": "PROTOBUF", "schema": files["day.proto"], "references": [{"name": "point.proto", "subject": "a/point", "version": 2}]}
    registry.replies["/schemas/ids/2"] = {"schemaType": "PROTOBUF", "schema": 'syntax = "proto3"; import "unlisted.proto";'}
    registry.replies["/schemas/ids/3"] = {"schemaType": "PROTOBUF", "schema": 'syntax = "proto3"; message A { B b = 1; }'}
    day = message_classes(files)("Other.Day")
    def record(meter, *points, schema=1, place=b"\4\0\0"):
        return struct.pack(">bI", 0, schema) + place + day(meter_id=meter, points=points, tags={7: '"'}).SerializeToString()
    first = record(0, {"ts": NOON, "kwh": 0.1, "remark": {"value": ""}}, {"kwh": 0, "quality": 1})
    it.send([first, first[:-1], record(1, {}, place=b"\0"), record(1, {}, place=b"\2\2"), record(1, {}, schema=3), record(2**63, {}), record(1, {"quality": 9}),
             record(2, {"ts": NOON})])
    flags = ("--format=protobuf", *registry.flags[1:], *POINTS, "--transform=note=points.quality || coalesce(points.remark, '?')", "--ignore-extra-fields",
             "--dead-letter-table=protobuf_letters")
    same(it.drain(*flags), None)
    same(sorted(readings(it), key=str), [[0, "03-01 12:00:00", "0.100", "MEASURED"], [0, None, "0.000", "ESTIMATED?"], [2, "03-01 12:00:00", None, "MEASURED?"]])
    same(sorted(letters(it)), [1, 2, 3, 4, 5, 6])
    says(letters(it)[4], "not defined")
    it.send([record(1, {}, schema=2)])
    says(it.drain(*flags), "not found")


def protobuf_is_read_with_the_version_of_an_import_that_it_names(pipe):
    it, registry = pipe("imports", 1, "(wh INT)"), Registry()
    def schema(text, *imports):
        references = [{"name": f"{name}.proto", "subject": name, "version": version} for name, version in imports]
        return {"schemaType": "PROTOBUF", "references": references, "schema": 'syntax = "proto3";' + "".join(f'import "{it["name"]}";' for it in references) + text}
    registry.replies |= {"/subjects/common/versions/1": schema("message Reading { int32 wh = 1; }"),
                         "/subjects/common/versions/2": schema("message Reading { optional int32 wh = 1; }"),
                         "/subjects/old/versions/1": schema("message Old { Reading reading = 1; }", ("common", 1)), "/subjects/new/versions/1": schema("", ("common", 2)),
                         "/schemas/ids/1": schema("message V { Reading reading = 1; }", ("common", 2), ("old", 1)),
                         "/schemas/ids/2": schema("message V { Reading reading = 1; }", ("old", 1), ("common", 2)),
                         "/schemas/ids/3": schema("message V { Old old = 1; }", ("old", 1), ("new", 1))}
    flags = "--format=protobuf", *registry.flags[1:], "--dead-letter-table=imports_letters"
    it.send(struct.pack(">bI", 0, id) + b"\0\x0a\0" for id in (1, 2))
    same(it.drain(*flags, "--field=wh=reading.wh"), None)
    it.send(struct.pack(">bI", 0, 3) + message for message in (b"\0\x0a\2\x0a\0", b"\0\x0a\4\x0a\2\x08\7"))
    same(it.drain(*flags, "--field=wh=old.reading.wh"), None)
    same(it.rows("SELECT wh FROM imports ORDER BY 1 LIMIT 9"), [[7], [None], [None]])
    says(letters(it)[2], "two versions")


def debeziums_events_mark_what_was_deleted(pipe):
    registry, flags = Registry(), ["--envelope=debezium", "--deleted-column=deleted"]
    row = {"type": "record", "name": "Value", "fields": [{"name": "meter_id", "type": "long"}, {"name": "supplier", "type": ["null", "string"]}]}
    avro_key, avro_value = registry.writer(meter_id="long"), registry.writer(before=["null", row], after=["null", "Value"], op="string", ts_ms="long")
    def connect(payload):
        return {"schema": {"type": "struct", "fields": []}, "payload": payload}
    for name, options, key, value in [("json", [], dict, dict), ("connect", ["--format=connect"], connect, connect),
                                      ("avro", registry.flags, lambda it: avro_key(**it), lambda it: avro_value(**it))]:
        def event(op, meter, supplier=None):
            row = {"meter_id": meter, "supplier": supplier}
            return key({"meter_id": meter}), value({"before": row if op == "d" else None, "after": row if op in "cru" else None, "op": op, "ts_ms": NOON_MS})
        it = pipe(f"debezium_{name}", 1, CONTRACTS)
        send_pairs(it, [*(event("r", meter, "a") for meter in (1, 2, 3, 4)), event("d", 2, "a"), event("u", 1, "b"), (key({"meter_id": 4}), None), event("m", 1),
                        event("d", 3), event("c", 3, "c"), event("m", 3), event("u", 3, "__debezium_unavailable_value")])
        same(it.drain(*options, *flags, f"--dead-letter-table={it.name}_letters"), None)
        same(contracts(it), [[1, "b", False], [2, None, True], [3, "c", False], [4, None, True]])
        same(sorted(letters(it)), [7, 10, 11])
        stop, why = {"json": (event("t", 1), "the source was truncated"), "connect": ((None, None), "its key names no row: it has none"),
                     "avro": ((key({"meter_id": 2}), event("u", 1)[1]), 'its key names no row: its value has another "meter_id"')}[name]
        send_pairs(it, [event("c", 5), stop, event("c", 6)])
        says(it.drain(*options, *flags, f"--dead-letter-table={it.name}_letters"), f"offset 13: {why}")
        same([meter for meter, *_ in contracts(it)], [1, 2, 3, 4, 5])


def an_envelope_needs_a_table_in_which_a_deletion_counts(pipe):
    flags = ["--envelope=upsert", "--deleted-column=deleted"]
    says(pipe("keyless", 1, CONTRACTS.replace(" PRIMARY KEY", "")).drain(*flags), "primary key")
    versioned = "(meter_id BIGINT PRIMARY KEY, supplier TEXT, deleted BOOLEAN, v {}) WITH (version_column = 'v')".format
    says(pipe("two_logs", 2, versioned("BIGINT")).drain(*flags, "--field=v=@offset"), "no version")
    unfit = pipe("unfit", 1, CONTRACTS)
    send_pairs(unfit, [("two", None)])
    says(unfit.drain(*flags, "--dead-letter-table=unfit_letters"), "offset 0: its key names no row")
    it = pipe("versioned", 1, versioned("TIMESTAMP"))
    says(it.drain("--envelope=upsert", "--deleted-column=supplier"), "BOOLEAN")
    says(it.drain(*flags), "--field v=@timestamp")
    send_pairs(it, [("1", {"meter_id": 1, "supplier": "a"}), ("2", {"meter_id": 2}), ('"1"', None), ("3", '[{"meter_id": 3}]'), ({"id": 2}, None)])
    says(it.drain(*flags, "--field=v=@timestamp", "--dead-letter-table=versioned_letters"), "offset 4: its key names no row")
    same(contracts(it), [[1, None, True], [2, None, False]])
    same(sorted(letters(it)), [3])


def a_gap_that_may_have_held_a_tombstone_stops_the_consumer(pipe):
    """The marker of a transaction leaves the same gap as a purged tombstone, and needs no wait for the cleaner."""
    flags = ["--envelope=upsert", "--deleted-column=deleted"]
    for name, policy, kept_ms in ("purged", "compact", 1), ("unpurged", "compact", 86_400_000), ("uncompacted", "delete", 1), ("untimed", "compact", 86_400_000):
        it = pipe(name, 1, CONTRACTS, **{"cleanup.policy": policy, "delete.retention.ms": kept_ms})
        send_pairs(it, [("1", {"meter_id": 1})])
        # Without --envelope the table keeps no time.
        same(it.drain(*flags * (name != "untimed")), None)
        producer = it.producer(**{"transactional.id": name})
        producer.init_transactions(60)
        for meter in 2, 3:
            producer.begin_transaction()
            send_pairs(it, [(str(meter), {"meter_id": meter})], producer)
            producer.commit_transaction(60)
        began_ms = int(time.time() * 1000)
        if name == "purged":
            says(it.drain(*flags), "may have purged deletions")
        same(it.drain(*flags, *["--skip-deleted"] * (name == "purged")), None)
        same(len(contracts(it)), 3)
        offsets = json.loads(it.cluster.call("GET", f"/v1/tables/{name}/offsets", "", {})[1])["offsets"]
        assert max(noted["offset"] for noted in offsets if noted["producer"].endswith(":time")) >= began_ms


def a_gap_that_is_older_than_the_table_is_harmless(pipe):
    flags = ["--envelope=debezium", "--deleted-column=deleted", "--whole-before"]
    it = pipe("first_gaps", 1, CONTRACTS, **{"cleanup.policy": "compact"})
    producer = it.producer(**{"transactional.id": it.name})
    producer.init_transactions(60)
    def commit(meters):
        producer.begin_transaction()
        send_pairs(it, [(str(meter), {"op": "c", "after": {"meter_id": meter, "supplier": random.randbytes(500).hex()}}) for meter in meters], producer)
        producer.commit_transaction(60)
    for first in range(0, 8000, 500):
        commit(range(first, first + 500))
    # A successor is let in once the last marker is written.
    producer = it.producer(**{"transactional.id": it.name})
    producer.init_transactions(60)
    subprocess.run(it.command("--stop-at-end", "--linger-ms=0", *flags), check=True, capture_output=True, timeout=120)
    same(it.rows("SELECT count(*) FROM first_gaps"), [[8000]])
    commit([1])
    commit([2])
    says(it.drain(*flags), "min.compaction.lag.ms")


def points_and_deletions_count_once_while_consumers_are_killed(pipe):
    points, changes = pipe("killed_points", 1, READINGS), pipe("killed_changes", 1, CONTRACTS, **{"cleanup.policy": "compact"})
    flags = {points: [*POINTS, "--dead-letter-table=killed_points_letters"], changes: ["--envelope=upsert", "--deleted-column=deleted"]}
    rng, last, good, bad = random.Random(2), {}, [], 0
    consumers = [(it, Consumer(it, *flags[it], "--linger-ms=20")) for it in (points, changes) * 2]
    for round in range(16):
        messages = [[rng.randrange(1000) if rng.random() < 0.999 else "ERR" for _ in range(rng.randrange(97))] for _ in range(50)]
        points.send(json.dumps({"meter_id": round, "points": [{"kwh": kwh} for kwh in it]}) for it in messages)
        good += [kwh for it in messages if "ERR" not in it for kwh in it]
        bad += sum("ERR" in it for it in messages)
        events = [(int(rng.paretovariate(0.4)) % 500, rng.choice([None, f"s{round}"])) for _ in range(300)]
        send_pairs(changes, (({"meter_id": meter}, supplier and {"meter_id": meter, "supplier": supplier}) for meter, supplier in events))
        last.update(events)
        time.sleep(rng.random() / 2)
        it, consumer = consumers.pop(rng.randrange(4))
        consumer.kill()
        consumers.append((it, Consumer(it, *flags[it], "--linger-ms=20")))
    for it, consumer in consumers:
        same(it.drain(*flags[it]), None)
        consumer.check_is_running()
        consumer.kill()
    same(points.rows("SELECT count(*), sum(kwh)::BIGINT, (SELECT count(*) FROM killed_points_letters) FROM killed_points"), [[len(good), sum(good), bad]])
    same(contracts(changes), [[meter, supplier, supplier is None] for meter, supplier in sorted(last.items())])


TESTS = [
    the_points_of_a_message_are_saved_together_or_not_at_all,
    the_documents_example_works,
    a_small_message_with_vast_rows_is_a_dead_letter,
    avro_has_arrays_within_arrays,
    protobuf_follows_its_schema_and_imports,
    protobuf_is_read_with_the_version_of_an_import_that_it_names,
    debeziums_events_mark_what_was_deleted,
    an_envelope_needs_a_table_in_which_a_deletion_counts,
    a_gap_that_may_have_held_a_tombstone_stops_the_consumer,
    a_gap_that_is_older_than_the_table_is_harmless,
    points_and_deletions_count_once_while_consumers_are_killed,
]
