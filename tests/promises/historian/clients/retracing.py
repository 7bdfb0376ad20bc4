"""Clients for looks far back: past erasures, and at a time."""
import datetime

from ..keyed import EVERY_ROW, VIEW
from ..queries import EXACT, HOUR, IN_VIEWS, MINUTE, census, groups
from ..record import now
from ..rows import DISTRICT_SHARES, SECOND
from .client import Client
from .keys import FIRST_TIME, KeyedClient
from .removers import Remover


class Pruner(Remover):
    """Its removals are few and each spans little time, so that most looks back do not need their rows."""
    pause_s = 2.5

    def condition(self):
        newest = self.victim().batch["newest"]
        some_rows = self.chance.choice([["meter_mod_7", "=", self.chance.randrange(7)], ["kwh", ">", self.chance.randrange(60000)], ["district", "=", self.chance.randrange(3)]])
        return [some_rows, ["ts", ">=", newest - self.chance.choice([0, 5 * SECOND])], ["ts", "<=", newest]]

    def in_saved_batches(self, where):
        return where + super().in_saved_batches(None)


class Retracer(Client):
    pause_s = 0.15

    def step(self):
        if self.chance.random() < 0.1:
            self.look_at_a_time()
        elif self.shared.saved["archived"] and self.shared.snapshots:
            self.look_past_erasures()

    def look_at_a_time(self):
        time = round(self.chance.uniform(self.record.events[0]["start"], now() - 1), 3)
        event = self.ask(groups("readings", ["district"], EXACT[:3]), self.gateway(), {"as_of": datetime.datetime.fromtimestamp(time, datetime.UTC).isoformat()}, as_of_time=time)
        event["as_of"] = event.get("snapshot", 0)

    def look_past_erasures(self):
        saved, snapshots, share = self.shared.saved["archived"], self.shared.snapshots, self.chance.random()
        near = saved[int(len(saved) * share * self.chance.choice([1, self.chance.random()]))].batch["newest"]
        grain = self.chance.choice([SECOND, 10 * SECOND, MINUTE, HOUR])
        where = [["ts", ">=", near - near % grain], ["ts", "<", near - near % grain + grain]]
        if self.chance.random() < 0.5:
            where.append(["district", "IN", self.chance.sample(range(len(DISTRICT_SHARES)), 3)])
        query = self.chance.choice([
            census("archived", where), groups("archived", ["district"], self.chance.sample(IN_VIEWS, 3), where),
            groups("archived", self.chance.choice([[], ["meter"]]), self.chance.sample(EXACT, 3), where), {"shape": "rows", "table": "archived", "where": where}])
        self.ask(query, self.gateway())  # The caches then have a later answer to start from.
        self.ask(query, self.gateway(), {"as_of": snapshots[int(len(snapshots) * share)], "on_unreachable": self.pick({"refuse": 3, "partial": 1})})


class KeyedRetracer(KeyedClient):
    def __init__(self, shared, name):
        super().__init__(shared, name)
        self.first = max(event.get("snapshot", 0) for event in self.record.events)

    def step(self):
        if snapshots := [snapshot for snapshot in self.shared.snapshots[::5] if snapshot >= self.first]:
            share = self.chance.random()
            where = [["ts", "=", FIRST_TIME + (int(self.place()[1] * share) - self.chance.randrange(6)) * 5 * HOUR]]
            self.look(self.chance.choice(["versioned", "latest", "collected", "keyless"]), self.chance.choice([EVERY_ROW, VIEW]) | {"where": where},
                      as_of=snapshots[int(len(snapshots) * share)])
