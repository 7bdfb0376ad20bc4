"""P55, P61, P64: a consumer that is killed again and again, as nodes are, leaves each key's last good record in a keyed table of a schema,
through mapped fields, a default, a check and a dropped column. Each tombstone is a dead letter. A view keeps those rows once they have expired."""
# Nightly: it needs a Kafka broker.
import json
import random
import time

from _kafka import INTO_T, Kafka

from lab import Cluster, case, demand, until

INTO_T[INTO_T.index("--table") + 1] = "site.t"
FLAGS = ["--dead-letter-table", "site.bad", "--root", "after", "--field", "meter=device.id", "--epoch", "s", "--ignore-extra-fields"]
MIDNIGHT = int(time.time()) // 86400 * 86400


@case
def _():
    with Cluster(6) as c:
        c.sql("CREATE SCHEMA site")
        c.sql("""CREATE TABLE site.t (gone INT, meter BIGINT, ts TIMESTAMP, wh INT CHECK (wh >= 0), quality TEXT DEFAULT 'actual', PRIMARY KEY (meter, ts))
            WITH (time_column = 'ts')""")
        c.sql("ALTER TABLE site.t DROP COLUMN gone")
        c.sql("CREATE MATERIALIZED VIEW site.kept WITH (retention = 'forever') AS SELECT meter, ts, quality, sum(wh) AS wh FROM site.t GROUP BY 1, 2, 3")
        kafka, chance, due, bad = Kafka(c), random.Random(), {}, 0
        kafka.add_partition()
        for turn in range(8):
            consumers = [kafka.consumer(*FLAGS) for _ in range(2)]
            for partition in (0, 1, 0, 1):
                records = []
                for _ in range(300):
                    row = {"device": {"id": 2 * chance.randrange(50) + partition}, "ts": MIDNIGHT - 86400 * chance.randint(3, 12), "wh": chance.randint(-20, 1000)}
                    row |= chance.choice([{}, {"quality": "estimated"}, {"quality": None}, {"gone": 1}])
                    records.append(json.dumps({"after": row}))
                    bad += row["wh"] < 0
                    if row["wh"] >= 0:
                        due[row["device"]["id"], row["ts"]] = [row.get("quality", "actual"), row["wh"]]
                kafka.send(*records, None, partition=partition)
                bad += 1
            c.kill(victim := f"n{turn % 6}")
            time.sleep(chance.random())
            for consumer in consumers:
                consumer.kill()
            c.start(victim)
        assert c.healthy() and (outcome := kafka.drain(*FLAGS)) == (0, ""), outcome

        def check(relation):
            rows = c.rows(f"SELECT meter, extract(epoch FROM ts)::BIGINT, quality, wh FROM {relation}")
            wrong = [(row, due.get(tuple(row[:2]))) for row in rows if due.get(tuple(row[:2])) != row[2:]]
            demand(len(rows) == len(due) and not wrong, f"{relation} has {len(rows)} rows of {len(due)}, and {len(wrong)} are not the last: {wrong[:2]}")
        check("site.t")
        demand(c.rows("SELECT count(*) FROM site.bad") == [[bad]], f"there are not {bad} dead letters")
        c.sql("ALTER TABLE site.t SET (retention = '1 day')")
        assert until(lambda: c.rows("SELECT count(*) FROM site.t") == [[0]], 120)
        assert kafka.drain(*FLAGS) == (0, "")
        check("site.kept")
