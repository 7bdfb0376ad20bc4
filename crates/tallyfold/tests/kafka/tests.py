"""`tallyfold kafka` between three brokers and three nodes. Name some tests to run only those."""

import functools, json, os, random, shutil, signal, struct, subprocess, sys, threading, time, traceback
from concurrent.futures import ThreadPoolExecutor

import messages, records
from brokers import PASSWORD, USER, Brokers
from cluster import BINARY, Cluster
from confluent_kafka import Consumer as Librdkafka, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions
from harness import Consumer, Pipe, eventually, same, says
from relay import REFUSED, UNANSWERED, relay


def pipe(name, *arguments, **options):
    return Pipe(brokers, cluster, name, *arguments, **options)


def json_in_every_compression():
    it = pipe("codecs")
    for at, codec in enumerate(["none", "gzip", "snappy", "lz4", "zstd"]):
        it.send(range(1000 * at, 1000 * at + 1000), producer=it.producer(**{"compression.type": codec}))
    for _ in range(2):
        same(it.drain(), None)
        same(it.numbers(), list(range(5000)))


def csv():
    it = pipe("csv")
    it.send(['a,1', '"b,\n""c""",2\n', ',3\n"",4'])
    same(it.drain("--format=csv", "--columns=note,n"), None)
    same(it.rows("SELECT note FROM csv ORDER BY n LIMIT 9"), [["a"], ['b,\n"c"'], [None], [""]])
    says(it.drain("--format=csv", "--columns=note"), "NOT NULL")


def a_bad_record_stops_the_consumer_or_is_put_aside():
    it = pipe("bad", 2)
    it.send([0, 1, '{"n": "two"}', 3, b"\xff\x00", None, 6], partition=1, key=lambda _: "k")
    for _ in range(2):
        says(it.drain(), 'partition 1: offset 2: column "n"')
        same(it.numbers(), [0, 1])
    cluster.ask("CREATE SCHEMA rejects")
    same(it.drain("--dead-letter-table=rejects.letters"), None)
    same(it.numbers(), [0, 1, 3, 6])
    letters = it.rows("SELECT kafka_partition, kafka_offset, key, value FROM rejects.letters ORDER BY 2 LIMIT 9")
    same(letters, [[1, 2, "k", '{"n": "two"}'], [1, 4, "k", "\\xff00"]])


def a_bad_record_that_no_batch_could_hold_is_put_aside_too():
    it = pipe("huge")
    producer = it.producer(**{"message.max.bytes": 50 << 20, "compression.type": "zstd"})
    it.send([b"\xff" * (40 << 20), 1], producer=producer)
    same(it.drain("--dead-letter-table=huge_letters"), None)
    same((it.numbers(), it.rows("SELECT kafka_offset FROM huge_letters")), ([1], [[0]]))


def a_record_that_the_cluster_refuses_by_itself_is_put_aside():
    it = pipe("refused", 1, "(n INT, " + ", ".join(f"c{n} DECIMAL(12,3)" for n in range(50)) + ")")
    cluster.ask("""CREATE TABLE refused_letters (kafka_topic TEXT, kafka_partition INT, kafka_offset BIGINT, produced TIMESTAMP,
                   key TEXT, value TEXT, error TEXT) WITH (time_column = 'produced', retention = '3650 days')""")
    producer = it.producer()
    producer.produce(it.name, "[" + ",".join(['{"n":0}'] * 100_000) + "]", partition=0, timestamp=1_800_000_000)
    it.send([1], producer=producer)
    says(it.drain(), "offset 0: its rows are too large")
    same(it.drain("--dead-letter-table=refused_letters"), None)
    same(it.numbers(), [1])
    (offset, error), = it.rows("SELECT kafka_offset, error FROM refused_letters")
    same(offset, 0)
    says(error, "its own timestamp was 1800000000")


def a_table_that_is_made_again_gets_its_own_dead_letters():
    it = pipe("anew", 1, "(old INT)")
    it.send(['{"old": 0}'])
    same(it.drain("--dead-letter-table=anew_letters"), None)
    cluster.ask("ALTER TABLE anew RENAME COLUMN old TO n")
    it.send(["bad"])
    same(it.drain("--dead-letter-table=anew_letters"), None)
    cluster.ask("DROP TABLE anew")
    cluster.ask("CREATE TABLE anew (n INT)")
    same(it.drain("--dead-letter-table=anew_letters"), None)
    same(it.rows("SELECT DISTINCT kafka_offset FROM anew_letters ORDER BY 1"), [[0], [1]])


def a_batch_that_cannot_be_unpacked_stops_the_consumer():
    it = pipe("bomb")
    it.send([0])
    it.send([" " * (130 << 20)], producer=it.producer(**{"message.max.bytes": 200 << 20, "compression.type": "zstd"}))
    it.send([2])
    says(it.drain(), "bomb-0 offset 1")
    same(it.numbers(), [0])
    offsets = json.loads(cluster.call("GET", "/v1/tables/bomb/offsets", "", {})[1])["offsets"]
    producer, = (listed["producer"] for listed in offsets if listed["producer"].endswith(":0"))
    cluster.call("POST", f"/v1/tables/bomb/offsets/{producer}", '{"from": 1, "to": 2}', {})
    same(it.drain(), None)
    same(it.numbers(), [0, 2])


def only_committed_transactions_count():
    it = pipe("transactions")
    producer = it.producer(**{"transactional.id": "a"})
    producer.init_transactions(60)
    for numbers, end in [([1, 2], producer.commit_transaction), ([3], producer.abort_transaction),
                         ([4], producer.commit_transaction), ([5], lambda: None)]:
        producer.begin_transaction()
        it.send(numbers, producer=producer)
        end()
    it.send([6])
    consumer = Consumer(it, "--linger-ms=50")
    eventually("the offset of the open transaction", lambda: consumer.metric("offset"), 7)
    same(it.numbers(), [1, 2, 4])
    producer.abort_transaction()
    eventually("the offset after the last marker", lambda: consumer.metric("offset"), 10)
    eventually("the lag", lambda: consumer.metric("lag"), 0)
    same(it.numbers(), [1, 2, 4, 6])
    consumer.kill()


def a_compacted_topic_has_gaps(later_policy="compact"):
    it = pipe(f"compacted_then_{later_policy}", **{"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0"})
    it.send(range(5), key=str)
    same(it.drain(), None)
    it.send(range(5, 100), key=lambda n: str(n % 10))
    time.sleep(0.3)
    it.send([100], key=str)

    def first_offset_from_five():
        reader = Librdkafka({"bootstrap.servers": brokers.addresses(), "group.id": "none", "log_level": 0,
                             "enable.auto.commit": False})
        reader.assign([TopicPartition(it.name, 0, 5)])
        record = reader.poll(30)
        reader.close()
        return record.offset()
    eventually("the first record that compaction has left", first_offset_from_five, 90)
    policy = ConfigEntry("cleanup.policy", later_policy, incremental_operation=AlterConfigOpType.SET)
    topic = ConfigResource("topic", it.name, incremental_configs=[policy])
    brokers.admin.incremental_alter_configs([topic])[topic].result()
    same(it.drain(), None)
    same(it.numbers(), [*range(5), *range(90, 101)])


def a_topic_that_was_once_compacted_has_gaps():
    """The last record that was read is gone, and nothing says any more that compaction took it."""
    a_compacted_topic_has_gaps("delete")


def a_partition_that_is_added_is_read_from_its_start():
    it = pipe("growing")
    consumer = Consumer(it, "--linger-ms=50")
    it.send([0])
    eventually("the rows", it.numbers, [0])
    brokers.admin.create_partitions([NewPartitions(it.name, 2)])[it.name].result()
    eventually("the partitions", lambda: len(brokers.admin.list_topics(it.name).topics[it.name].partitions), 2)
    time.sleep(0.5)
    it.send([1, 2], partition=1)
    eventually("the rows", it.numbers, [0, 1, 2])
    consumer.kill()


def records_that_kafka_has_deleted_are_never_passed_over_in_silence():
    it = pipe("deleted")
    def delete_below(offset):
        for future in brokers.admin.delete_records([TopicPartition(it.name, 0, offset)]).values():
            future.result()
    it.send(range(5))
    delete_below(2)
    same(it.drain(), None)
    it.send(range(5, 10))
    delete_below(8)
    says(it.drain(), "partition 0: Kafka has deleted offsets 5 to 7")
    same(it.drain("--skip-deleted"), None)
    same(it.drain(), None)
    same(it.numbers(), [2, 3, 4, 8, 9])

    brokers.admin.create_partitions([NewPartitions(it.name, 2)])[it.name].result()
    producer = it.producer(**{"topic.metadata.refresh.interval.ms": 100})
    eventually("the partitions", lambda: len(producer.list_topics(it.name).topics[it.name].partitions), 2)
    it.send([10, 11], partition=1, producer=producer)
    def is_deleted():
        """A client remembers a topic's partitions, and a broker may not have heard of the new one yet."""
        admin = AdminClient({"bootstrap.servers": brokers.addresses(), "log_level": 0})
        deletion, = admin.delete_records([TopicPartition(it.name, 1, 1)]).values()
        return deletion.exception() is None
    eventually("the deletion", is_deleted)
    says(it.drain(), "partition 1: Kafka has deleted offsets 0 to 0")


def offsets_that_kafka_has_filled_anew_are_not_passed_over():
    own = Brokers(1)
    it = Pipe(own, cluster, "refilled")
    it.send(range(5))
    log = next(own.dir.rglob("refilled-0/*.log"))
    shorter = log.read_bytes()
    it.send(range(5, 10))
    same(it.drain(), None)
    # It has read no record, so its library knows no leader epoch by which to notice the loss.
    idle = Consumer(it, "--linger-ms=50")
    eventually("the idle consumer's lag", lambda: idle.metric("lag"), 0)
    idle.process.send_signal(signal.SIGSTOP)
    own.kill(0)
    log.write_bytes(shorter)
    own.start(0)
    own.wait_until_all_serve()
    it.send(range(100, 108))
    idle.process.send_signal(signal.SIGCONT)
    eventually("the idle consumer's end", lambda: idle.process.poll() is not None or len(it.numbers()) > 10)
    says(idle.said(), "Kafka has truncated it to 5")
    for _ in range(2):
        says(it.drain(), "Kafka has truncated it to 5")
    same(it.numbers(), list(range(10)))

    offsets = json.loads(cluster.call("GET", "/v1/tables/refilled/offsets", "", {})[1])["offsets"]
    producer, = (listed["producer"] for listed in offsets if listed["producer"].endswith(":0"))
    def drain_after(name, *batches):
        """Saves batches as 516628f did, with no epoch, and runs a consumer from their end."""
        cluster.ask("TRUNCATE refilled")
        own_producer, start = producer.replace("kafka:refilled", name), 0
        for numbers in batches:
            cluster.put("refilled", f"{own_producer}/{start + len(numbers)}?from_offset={start}", "n\n" + "".join(f"{n}\n" for n in numbers))
            start += len(numbers)
        return it.drain(f"--name={name}")
    says(drain_after("lost", range(7), range(7, 10)), "before offset 10 are not those that were saved")
    same(it.numbers(), list(range(10)))
    same(drain_after("sound", range(3), [3, 4, 100, 101]), None)
    same(it.numbers(), [*range(5), *range(100, 108)])

    def move(name, start, end):
        """Passes over offsets, as is all that is left of a batch that has expired."""
        body = json.dumps({"from": start, "to": end})
        cluster.call("POST", f"/v1/tables/refilled/offsets/{producer.replace('kafka:refilled', name)}", body, {})
    move("expired", 0, 10)
    says(drain_after("expired"), " to 9\nUnless Kafka may have lost")
    same(it.numbers(), [])
    same(it.drain("--name=expired", "--trust-offsets"), None)
    same(it.numbers(), [105, 106, 107])

    # Nor does a batch vouch for the offsets after it, or for its own if they now give fewer rows.
    cluster.put("refilled", f"{producer.replace('kafka:refilled', 'rowless')}/5?from_offset=0", "n\n0\n1\n2\n3\n4\n")
    move("rowless", 5, 10)
    says(drain_after("rowless"), " to 9\nUnless Kafka may have lost")
    cluster.put("refilled", f"{producer.replace('kafka:refilled', 'compacted')}/6?from_offset=0", "n\n" + "0\n" * 7)
    says(drain_after("compacted"), " to 5\nUnless Kafka may have lost")

    # The first leader has filled nothing anew. A starved broker may have been elected again at once.
    at = 0
    while at < len(shorter):
        length, epoch = struct.unpack_from(">ii", shorter, at + 8)
        at += 12 + length
    move("first", 0, 5)
    cluster.ask("TRUNCATE refilled")
    same(it.drain("--name=first", *["--trust-offsets"] * (epoch > 0)), None)
    same(it.numbers(), list(range(100, 108)))
    own.stop()


def a_topic_that_is_made_again_is_another_topic():
    it = pipe("remade")
    it.send(range(3))
    consumer = Consumer(it, "--linger-ms=50")
    eventually("the rows", it.numbers, [0, 1, 2])
    brokers.admin.delete_topics([it.name])[it.name].result()
    it.create_topic()
    time.sleep(1)
    it.send(range(3, 9))
    consumer.process.wait(60)
    says(consumer.said(), "deleted and made again")
    says(it.drain(), "give a new --name")
    same(it.drain("--name=second"), None)
    same(it.numbers(), list(range(9)))


def an_idle_partition_keeps_its_offset_when_its_batches_expire():
    it = pipe("fading", 2, "(n INT, ts TIMESTAMP) WITH (time_column = 'ts', retention = '2 seconds')")
    def row(n, when):
        return json.dumps({"n": n, "ts": it.rows(f"SELECT {when}")[0][0]})
    it.send([row(0, "now() + interval '5 seconds'")])
    it.send([row(1, "'9999-01-01'")], partition=1)
    same(it.drain(), None)
    eventually("the rows that are retained", it.numbers, [1])
    # If record 0 were read again, it would share a batch with record 2, and so come back.
    it.send([row(2, "'9999-01-01'")])
    it.send([row(3, "'2000-01-01'")], partition=1)
    same(it.drain(), None)
    same(it.numbers(), [1, 2])


def the_table_may_change_under_a_consumer():
    it = pipe("changing")
    consumer = Consumer(it, "--linger-ms=50")
    it.send([0])
    eventually("the rows", it.numbers, [0])
    cluster.ask("ALTER TABLE changing ADD COLUMN extra INT")
    it.send(['{"n": 1, "extra": 7}'])
    eventually("the rows", it.numbers, [0, 1])
    cluster.ask("ALTER TABLE changing RENAME COLUMN note TO remark")
    it.send([2])
    eventually("the rows", it.numbers, [0, 1, 2])
    consumer.kill()
    cluster.ask("DROP TABLE changing")
    cluster.ask("UNDROP TABLE changing")
    it.send([3])
    same(it.drain(), None)
    same(it.rows("SELECT n, extra FROM changing ORDER BY n"), [[0, None], [1, 7], [2, None], [3, None]])
    cluster.ask("TRUNCATE changing")
    it.send([4])
    same(it.drain(), None)
    same(it.numbers(), [4])


def a_running_consumer_follows_new_columns_and_defaults():
    it = pipe("following", 1, "(n INT, tariff TEXT DEFAULT 'winter')")
    consumer = Consumer(it, "--linger-ms=50", "--ignore-extra-fields")
    for n, change in enumerate(["ADD COLUMN volts INT", "ALTER tariff SET DEFAULT 'summer'", "ALTER tariff DROP DEFAULT", "ADD COLUMN last INT"]):
        it.send([json.dumps({"n": n, "volts": 230})])
        eventually("the rows", lambda: len(it.numbers()), n + 1)
        cluster.ask(f"ALTER TABLE following {change}")
    consumer.kill()
    same(it.rows("SELECT tariff, volts FROM following ORDER BY n"), [["winter", None], ["winter", 230], ["summer", 230], [None, 230]])


def a_record_that_a_view_refuses_is_a_dead_letter():
    it = pipe("viewed", 1, "(n INT, ts TIMESTAMP DEFAULT '2026-01-01') WITH (time_column = 'ts')")
    cluster.ask("CREATE MATERIALIZED VIEW shares WITH (retention = 'forever') AS SELECT ts::date AS day, sum(6 / n) AS share FROM viewed GROUP BY 1")
    it.send([1, 0, 2])
    same(it.drain("--dead-letter-table=viewed_letters"), None)
    same((it.numbers(), it.rows("SELECT kafka_offset FROM viewed_letters")), ([1, 2], [[1]]))


def an_old_record_takes_no_other_with_it():
    retention = "WITH (time_column = '{}', retention = '35 days')".format
    it = pipe("late", 1, "(n INT, day DATE PRIMARY KEY) " + retention("day"))
    cluster.ask("""CREATE TABLE late_letters (kafka_topic TEXT, kafka_partition INT, kafka_offset BIGINT, produced TIMESTAMP,
                   key TEXT, value TEXT, error TEXT, PRIMARY KEY (kafka_offset, produced)) """ + retention("produced"))
    producer = it.producer()
    producer.produce(it.name, "bad and old", partition=0, timestamp=1000)
    it.send(["bad", '{"n": 2, "day": "2001-01-01"}', '{"n": 3, "day": "9000-01-01"}'], producer=producer)
    consumer = Consumer(it, "--dead-letter-table=late_letters")
    fates = ["saved", "expired", "dead_letter"]
    eventually("the fates", lambda: [consumer.metric(f'records_total{{fate="{fate}"') for fate in fates], [1, 1, 2])
    consumer.kill()
    same(it.numbers(), [3])
    same(it.rows("SELECT kafka_offset, error LIKE '%own timestamp%' FROM late_letters ORDER BY 1"), [[0, True], [1, False]])


def a_producers_time_is_not_taken_for_the_brokers():
    it = pipe("stamped", 1, "(n INT, ts TIMESTAMP)", **{"message.timestamp.type": "LogAppendTime"})
    it.send([1])
    says(it.drain("--field=ts=@timestamp"), "LogAppendTime")
    same((it.drain(), it.numbers()), (None, [1]))


def the_end_of_a_topic_lies_behind_its_open_transactions():
    it = pipe("unended")
    producer = it.producer(**{"transactional.id": "unended", "transaction.timeout.ms": 600_000})
    producer.init_transactions(60)
    producer.begin_transaction()
    it.send([1], producer=producer)
    it.send([2])
    consumer = Consumer(it, "--linger-ms=50", "--stop-at-end")
    eventually("its warning", lambda: "waiting for the transaction" in consumer.said())
    producer.abort_transaction()
    same((consumer.process.wait(120), it.numbers()), (0, [2]))


def an_idle_consumer_notices_that_its_table_is_another():
    it = pipe("replaced")
    consumer = Consumer(it, "--linger-ms=50")
    it.send([1])
    eventually("the offset", lambda: consumer.metric("offset"), 1)
    cluster.ask("DROP TABLE replaced")
    cluster.ask("CREATE TABLE replaced (n INT)")
    same(consumer.process.wait(120), 1)
    says(consumer.said(), "gone back from 1 to 0")
    same((it.drain(), it.numbers()), (None, [1]))


def brokers_that_are_put_back_from_a_copy_are_noticed():
    own = Brokers(1)
    it = Pipe(own, cluster, "put_back")
    def restart_after(change, *folders):
        own.kill(0)
        change(*(own.dir / folder for folder in folders))
        own.start(0)
        own.wait_until_all_serve()
    def put_back(copy, data):
        shutil.rmtree(data)
        copy.rename(data)
    running = Consumer(it, "--linger-ms=50")
    it.send(range(5))
    restart_after(functools.partial(shutil.copytree, ignore=shutil.ignore_patterns("*index")), "data0", "copy")
    it.send(range(5, 10))
    eventually("the offset", lambda: running.metric("offset"), 10)
    running.process.send_signal(signal.SIGSTOP)
    restart_after(put_back, "copy", "data0")
    it.send(range(100, 108))
    running.process.send_signal(signal.SIGCONT)
    same(running.process.wait(120), 1)
    says(it.drain(), "topic \"put_back\", partition 0")
    same(it.numbers(), list(range(10)))
    own.stop()


def a_restored_table_goes_on_from_the_offsets_of_its_backup():
    it = Pipe(brokers, Cluster(1), "restored", 2)
    def run(command, *words):
        subprocess.run([BINARY, command, "--url", it.cluster.nodes[0]["http"], *words], check=True, capture_output=True)
    backup = it.cluster.folder.name + "/backup"
    it.send([0, 1])
    same(it.drain(), None)
    run("backup", "--to", backup)
    it.send([2])
    it.send([3], partition=1)
    same(it.drain(), None)
    it.cluster = Cluster(1)
    run("restore", "--from", backup)
    same(it.numbers(), [0, 1])
    same(it.drain(), None)
    same(it.numbers(), [0, 1, 2, 3])


def a_token_that_may_only_write_its_tables_will_do():
    secure = Cluster(1, "--secure")
    url = ["--url", secure.nodes[0]["http"], "--ca", secure.dir + "/certs/ca.pem"]
    def run(*words, token="@" + secure.dir + "/certs/root.token"):
        return subprocess.run([BINARY, *words, *url, "--token", token], capture_output=True, text=True, timeout=120)
    it = pipe("guarded")
    it.send([1, 2, "bad"])
    run("sql", "-c", "CREATE TABLE guarded (n INT)")
    consume = ["kafka", "--brokers", brokers.addresses(), "--topic=guarded", "--table=guarded", "--stop-at-end"]
    token = run("token", "create", "kafka", "--rights=write", "--tables=guarded").stdout.strip()
    says(run(*consume, token=token).stderr, "offset 2")
    says(run(*consume, "--dead-letter-table=other", token=token).stderr, "the right to admin")
    same(run("sql", "--format=csv", "-c", "SELECT sum(n) FROM guarded").stdout.split(), ["sum", "3"])


def tls_and_sasl():
    it = pipe("secure")
    trust = ["--kafka-ca", brokers.ca]
    def login(mechanism, password=PASSWORD):
        return [*trust, "--kafka-sasl", mechanism, "--kafka-user", USER, "--kafka-password", password]
    ways = [("SASL_SSL", login(mechanism)) for mechanism in ["PLAIN", "SCRAM-SHA-256", "scram-sha-512"]]
    ways.append(("SSL", [*trust, "--kafka-cert", brokers.client_cert, "--kafka-key", brokers.client_key]))
    for n, (listener, options) in enumerate(ways):
        it.send([n])
        same(it.drain(*options, listener=listener), None)
        same(it.numbers(), list(range(n + 1)))
    says(it.drain(*login("scram-sha-512", "guess"), listener="SASL_SSL"), "uthentication")
    says(it.drain("--kafka-tls", listener="SSL"), "certificate")


def the_producer_of_these_tests_writes_each_record_once():
    own = Brokers(1)
    for name, opening in [("repeating", [b"first"]), ("losing", [])]:
        it = Pipe(own, cluster, name, 2)
        producer = it.producer(**{"bootstrap.servers": relay(own.ports[0]["PLAINTEXT"])})
        it.send(opening, producer=producer)
        it.send([b"other"], partition=1, producer=producer)
        for partition, value in [(0, REFUSED), (0, b"next"), (1, UNANSWERED)]:
            producer.produce(name, value, partition=partition)
            time.sleep(0.2)
        same(producer.flush(60), 0)
        same(sorted(it.values(2)), sorted([*opening, b"other", REFUSED, b"next", UNANSWERED]))
    own.stop()


def each_record_counts_once_while_everything_is_killed_under_load():
    """Two consumers read the same partitions with different cuts. One record in 97 is bad."""
    it = pipe("storm", 4)
    stop = threading.Event()
    def produce():
        # Its queue has no limit, since the usual one is full if the brokers take 20 s to start.
        producer = it.producer(**{"linger.ms": 20, "message.timeout.ms": 0, "reconnect.backoff.max.ms": 500,
                                  "queue.buffering.max.messages": 0})
        errors = []
        count = 0
        while not stop.wait(0.02):
            for n in range(count, count + 100):
                value = json.dumps({"n": n}) if n % 97 else str(n)
                producer.produce(it.name, value, partition=n % 4, on_delivery=lambda error, _: errors.append(error))
            count += 100
            producer.poll(0)
        assert producer.flush(120) == 0 and not any(errors), [error for error in errors if error][:1]
        return count

    chance = random.Random(1)
    def new_consumer():
        return Consumer(it, f"--linger-ms={chance.randrange(10, 300)}", "--dead-letter-table=storm_letters")
    consumers = [new_consumer(), new_consumer()]
    def harass_consumers(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            time.sleep(chance.uniform(0.2, 0.9))
            at = chance.randrange(2)
            consumers[at].check_is_running()
            if chance.random() < 0.5:
                consumers[at].kill()
                consumers[at] = new_consumer()
            else:
                consumers[at].process.send_signal(signal.SIGSTOP)
                time.sleep(chance.uniform(0.1, 1))
                consumers[at].process.send_signal(signal.SIGCONT)
    def saved():
        for consumer in consumers:
            consumer.check_is_running()
        return it.rows("SELECT count(*) FROM storm")[0][0]
    def check_goes_on(what):
        before = saved()
        eventually(what, lambda: saved() > before)

    with ThreadPoolExecutor() as pool:
        produced = pool.submit(produce)
        try:
            harass_consumers(5)
            brokers.kill(0)
            harass_consumers(5)
            check_goes_on("rows are saved without one broker")
            brokers.start(0)
            node = cluster.nodes[1]
            os.kill(node["pid"], signal.SIGKILL)
            harass_consumers(4)
            same(cluster.command("start", "--node", node["id"]).returncode, 0)
            # These consumers are left alone, and so have to find the brokers again by themselves.
            check_goes_on("rows are saved before all brokers die")
            for broker in range(3):
                brokers.kill(broker)
            for broker in range(3):
                brokers.start(broker)
            brokers.wait_until_all_serve()
            check_goes_on("rows are saved after all brokers have died")
            harass_consumers(4)
        finally:
            stop.set()
    count = produced.result()

    # Each record of the topic must count once, also one that the producer has written twice while brokers died.
    records = sorted(int(value.strip(b'{"n: }')) for value in it.values(4))
    same(sorted(set(records)), list(range(count)))
    if len(records) > count:
        print(f"the topic itself repeats {len(records) - count} records", flush=True)
    good = [n for n in records if n % 97]
    eventually("all rows are saved", lambda: saved() >= len(good))
    for consumer in consumers:
        eventually("the lag", lambda: consumer.metric("lag"), 0)
        consumer.kill()
    same(it.rows("SELECT count(*), count(DISTINCT n), sum(n)::BIGINT FROM storm"), [[len(good), len(set(good)), sum(good)]])
    letters = it.rows("SELECT value::INT FROM storm_letters ORDER BY 1 LIMIT 1000000")
    same([n for n, in letters], [n for n in records if n % 97 == 0])


def passes(test):
    began = time.monotonic()
    try:
        test()
    except Exception:
        print(f"{test.__name__} FAILED\n{traceback.format_exc()}", flush=True)
        return False
    print(f"{test.__name__} passed in {time.monotonic() - began:.0f} s", flush=True)
    return True


SIDE_BY_SIDE = [
    json_in_every_compression,
    csv,
    a_bad_record_stops_the_consumer_or_is_put_aside,
    a_bad_record_that_no_batch_could_hold_is_put_aside_too,
    a_record_that_the_cluster_refuses_by_itself_is_put_aside,
    a_table_that_is_made_again_gets_its_own_dead_letters,
    a_batch_that_cannot_be_unpacked_stops_the_consumer,
    only_committed_transactions_count,
    a_compacted_topic_has_gaps,
    a_topic_that_was_once_compacted_has_gaps,
    a_partition_that_is_added_is_read_from_its_start,
    records_that_kafka_has_deleted_are_never_passed_over_in_silence,
    a_topic_that_is_made_again_is_another_topic,
    an_idle_partition_keeps_its_offset_when_its_batches_expire,
    the_table_may_change_under_a_consumer,
    a_running_consumer_follows_new_columns_and_defaults,
    a_record_that_a_view_refuses_is_a_dead_letter,
    an_old_record_takes_no_other_with_it,
    a_producers_time_is_not_taken_for_the_brokers,
    the_end_of_a_topic_lies_behind_its_open_transactions,
    an_idle_consumer_notices_that_its_table_is_another,
    a_restored_table_goes_on_from_the_offsets_of_its_backup,
    a_token_that_may_only_write_its_tables_will_do,
    tls_and_sasl,
    *(functools.wraps(test)(functools.partial(test, pipe)) for test in records.TESTS + messages.TESTS),
]
ALONE = [
    offsets_that_kafka_has_filled_anew_are_not_passed_over,
    brokers_that_are_put_back_from_a_copy_are_noticed,
    the_producer_of_these_tests_writes_each_record_once,
    each_record_counts_once_while_everything_is_killed_under_load,
]

if __name__ == "__main__":
    def is_wanted(test):
        return not sys.argv[1:] or any(word in test.__name__ for word in sys.argv[1:])
    cluster = Cluster()
    brokers = Brokers(3)
    with ThreadPoolExecutor(len(SIDE_BY_SIDE)) as pool:
        outcomes = list(pool.map(passes, filter(is_wanted, SIDE_BY_SIDE)))
    outcomes += map(passes, filter(is_wanted, ALONE))
    print(f"{sum(outcomes)} passed, {outcomes.count(False)} failed")
    sys.exit(not all(outcomes))
