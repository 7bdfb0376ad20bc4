"""P20: past random removals and outages, a look back at a district and a day is right, and refused only if it may need an erased row.

Meters move between districts, and in two tables an older version of a row may come back. CONTROL=1 has no outage.
"""
# Nightly: it takes longer than a few seconds.
import os
import random
import time

from _looks import CONTROL, await_erasures, far_partition

from lab import Cluster, case, demand

SEED = int(os.environ.get("SEED") or random.randrange(10**6))
KEYS = {"plain": "", "keyed": ", PRIMARY KEY (meter, ts)", "latest": ", PRIMARY KEY (meter)"}
DISTRICTS, DAYS = range(24), range(1, 4)
chance = random.Random(SEED)
print(f"SEED={SEED}")


class Table:
    def __init__(self, c, name):
        self.c, self.name, self.batches, self.answers, self.gaps = c, name, {}, {}, []
        c.sql(f"CREATE TABLE {name} (meter INT, district INT, ts TIMESTAMP, wh INT{KEYS[name]}) WITH (time_column = 'ts', cluster_by = 'district')")
        self.seq = 0

    def key(self, row):
        return {"plain": row, "keyed": (row[0], row[2]), "latest": row[0]}[self.name]

    def note(self, reply):
        rows = [row for _, rows in self.batches.values() for row in rows]
        self.answers[reply["snapshot"]] = rows if self.name == "plain" else list({self.key(row): row for row in rows}.values())

    def note_gap(self, taken, reply):
        """The rows that are gone, each with the snapshot that saved it, bar their own places and those of their other versions."""
        keys = {self.key(row) for _, row in taken}
        rows = [row for _, rows in self.batches.values() for row in rows if self.key(row) in keys]
        if taken:
            self.gaps.append((min(saved for saved, _ in taken), reply["snapshot"], {row[1] for row in rows}, {row[2] for row in rows}))

    def retract(self, batch, reply):
        self.note_gap([(self.batches[batch][0], row) for row in self.batches[batch][1]], reply)
        del self.batches[batch]

    def save(self, replaced=None):
        self.seq, day = self.seq + 1, chance.choice(DAYS)
        batch = f"p{chance.randrange(6)}/{self.seq}"
        rows = [(meter, meter % 24 if chance.random() < 0.7 else chance.choice(DISTRICTS), day, chance.randrange(10**6)) for meter in chance.sample(range(40), 3)]
        body = "meter,district,ts,wh\n" + "".join(f"{meter},{district},2026-01-0{day},{wh}\n" for meter, district, day, wh in rows)
        reply = self.c.insist("PUT", f"/v1/tables/{self.name}/batches/{batch}{f'?replaces={replaced}' * bool(replaced)}", body, content_type="text/csv")
        if replaced:
            self.retract(replaced, reply)
        self.batches[batch] = (reply["snapshot"], rows)
        self.note(reply)

    def remove(self):
        batch, way = chance.choice(list(self.batches)), chance.randrange(3)
        if way == 0:
            return self.save(replaced=batch)
        if way == 1:
            self.retract(batch, reply := self.c.insist("DELETE", f"/v1/tables/{self.name}/batches/{batch}"))
        else:
            meter = chance.randrange(40)
            reply = self.c.sql(f"DELETE FROM {self.name} WHERE meter = {meter}")
            self.note_gap([(saved, row) for saved, rows in self.batches.values() for row in rows if row[0] == meter], reply)
            self.batches = {it: (saved, [row for row in rows if row[0] != meter]) for it, (saved, rows) in self.batches.items()}
        self.note(reply)

    def look(self):
        snapshot, district, day = chance.choice(list(self.answers)), chance.choice(DISTRICTS), chance.choice(DAYS)
        sql = f"SELECT count(*), coalesce(sum(wh), 0) FROM {self.name} WHERE district = {district} AND ts = '2026-01-0{day}'"
        status, answer = self.c.ask(sql, as_of=snapshot)
        due = [row[3] for row in self.answers[snapshot] if row[1:3] == (district, day)]
        if status != 410:
            demand(answer.get("rows") == [[len(due), sum(due)]], f"at {snapshot}, {sql} had {due}, and gets {status} {answer}")
            return status
        open_gaps = [gap for gap in self.gaps if gap[0] <= snapshot < gap[1] and day in gap[3]]
        # A district that has no row left cannot be told from one that an erasure has emptied.
        left = {row for _, rows in self.batches.values() for row in rows}
        has_survivor = any(row in left for row in self.answers[snapshot] if row[1:3] == (district, day))
        may_refuse = any(district in gap[2] for gap in open_gaps) or open_gaps and not has_survivor
        demand(may_refuse, f"at {snapshot}, {sql} is refused, though the gaps are {open_gaps}")
        return status


@case
def _():
    with Cluster(9, erase_within_ms=4500) as c:
        assert c.healthy()
        tables = [Table(c, name) for name in KEYS]
        _, away = far_partition(c)
        for fault, mend in [(c.pause, c.resume), (c.kill, c.start), (c.pause, c.resume)]:
            for table in tables:
                for _ in range(20):
                    table.save()
            for table in tables * 3:
                table.remove()
            if not CONTROL:
                fault(*away)
                time.sleep(8)
                mend(*away)
            assert c.healthy()
        await_erasures(c)
        statuses = [table.look() for table in tables * 400]
        print({status: statuses.count(status) for status in set(statuses)})
