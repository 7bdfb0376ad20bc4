"""The tally of observations for each promise, under its number in docs/guarantees.md."""
import collections

PROMISES = {
    1: "confirmed data is never lost", 2: "a later query has every confirmed write", 3: "a batch counts exactly once",
    4: "a replay is a duplicate of the same snapshot", 5: "other rows under an identity are refused", 6: "refusals have a reason and save nothing",
    7: "listings are exact", 8: "fetches are exact", 9: "late rows count", 10: "any node takes a batch", 11: "offsets leave no gap or overlap",
    13: "exact statistics equal a recomputation", 14: "estimates state and keep their bounds", 15: "frequent values' counts keep theirs",
    16: "materialized views are never stale", 17: "caches change no answer", 18: "joins read one snapshot", 19: "streamed rows are exact",
    20: "as_of looks back exactly", 21: "portals and parameters are as in PostgreSQL", 22: "no group or row is dropped",
    24: "a session never goes backwards", 25: "complete answers never go backwards",
    26: "never silently incomplete", 27: "a partial answer says exactly what it lacks", 28: "removed rows stay removed",
    29: "a removal takes no other row", 30: "a replacement is atomic, and has one winner", 31: "a removed identity stays taken",
    32: "erasures finish in time", 33: "retention is never early, and is for good", 34: "transactions are all or nothing",
    35: "a confirmed COMMIT counts once", 36: "nothing is seen without a COMMIT", 37: "a transaction sees its own writes",
    38: "REPEATABLE READ reads one snapshot", 39: "SERIALIZABLE commits only on what it read", 40: "ALTER changes no row or identity",
    41: "UNDROP brings everything back", 42: "faults never cost a right answer", 43: "nor does an old, empty or damaged disk",
    44: "the cluster recovers by itself", 45: "no exit, panic or internal error", 46: "the loss of a node or site is survived",
    47: "wrong clocks change no answer", 48: "nodes come and go without loss", 49: "given-up batches are named, and the rest is exact",
    50: "healthy means that the next disk may go", 52: "an old release is refused",
    53: "a backup is one snapshot, and stays whole", 54: "a restore gives the same answers and identities",
    56: "a load adds only the missing rows", 57: "verify calls no right answer wrong", 59: "a token has its rights, and none once it is revoked",
    61: "one row counts for a key, and the right one", 62: "a batch in parts counts whole", 63: "SQL overwrites no row that it has not read",
    64: "a view outlives its rows, and has each once", 65: "upgrades lose nothing, and can be made in turn",
}


class Verdict:
    def __init__(self, events):
        self.events = events
        self.judged = collections.Counter()
        self.breaks = []
        self.notes = collections.Counter()
        self.paths = {}  # how often each shortcut was seen to be taken

    def check(self, promises, holds, event, why, detail=""):
        """One observation of each of these promises. `why` is the same for all breaks of one kind."""
        self.judged.update(promises)
        if not holds:
            self.breaks.append((why, sorted(promises), event, detail))

    def kinds(self):
        """Each kind of break, with its promises and its instances.

        A wrong answer may be due to any promise that it tests, so a kind is laid to those that all its instances share.
        """
        kinds = collections.defaultdict(list)
        for why, *rest in sorted(self.breaks, key=lambda broken: broken[2]["start"]):
            kinds[why].append(rest)
        for why, breaks in kinds.items():
            tested = [set(promises) for promises, _, _ in breaks]
            yield why, sorted(set.intersection(*tested) or set.union(*tested)), breaks

    def show(self, command):
        """`command` is the one that judges this record again."""
        faults = collections.Counter(event["name"] for event in self.events if event["kind"] == "fault")
        requests = [event for event in self.events if "status" in event]
        errors = collections.Counter(event["code"] for event in requests if "code" in event)
        print(f"\nfaults: {dict(faults)}\n{len(requests)} requests, of which failed: {dict(errors)}")
        print(*(f"{count} {note}" for note, count in self.notes.items()), sep="; ", end="\n\n")
        if self.paths:
            print("seen to be taken:", "; ".join(f"{path} {count or 'NEVER'}" for path, count in self.paths.items()), end="\n\n")
        broken = collections.Counter(number for _, promises, breaks in self.kinds() for number in promises for _ in breaks)
        for number, promise in PROMISES.items():
            state = "BROKEN" if broken[number] else "holds" if self.judged[number] else "not judged"
            print(f"P{number:<3}{promise:<52}{self.judged[number]:>8} judged{broken[number]:>7} broke it   {state}")
        self.show_breaks(command)
        seconds = "".join(f"{event['seconds']} s of load, " for event in self.events if event["kind"] == "load")
        print(f"\n{seconds}{faults.total()} faults, {sum(map(is_confirmed_write, requests))} writes confirmed, {self.notes['answers recomputed']} answers judged")
        unjudged = [f"P{number}" for number in PROMISES if not self.judged[number]] + [f"({path})" for path, count in self.paths.items() if not count]
        if self.breaks:
            print("BROKEN:", *(f"P{number}" for number in sorted(broken)), f"(kinds of break: {len(list(self.kinds()))})")
        else:
            print(f"nothing broke; not judged: {' '.join(unjudged)}" if unjudged else "holds")

    def show_breaks(self, command):
        for why, promises, breaks in self.kinds():
            _, event, detail = breaks[0]
            fault = max((fault for fault in self.events if fault["kind"] == "fault" and fault["start"] < event["end"]), key=lambda fault: fault["start"], default=None)
            when = f"{'during' if event['start'] < fault['end'] else 'after'} {fault['name']} of {' '.join(fault['victims'])}" if fault else "before any fault"
            print(f"\n{' '.join(f'P{number}' for number in promises)}: {why}")
            print(f"    {len(breaks)} times, first at {event['start'] - self.events[0]['start']:.1f} s, {when}; events {' '.join(str(other['id']) for _, other, _ in breaks[:8])}")
            for line in filter(None, (event.get("sql"), event.get("message"), detail)):
                print(f"    {' '.join(str(line).split())[:400]}")
            print(f"    evidence: {command} --show {event['id']}")


def is_confirmed_write(event):
    if event["kind"] == "transaction":
        return event["outcome"] == "committed" and "mark" in event
    return event["kind"] in ("save", "retraction", "deletion", "move") and event["status"] == 200 and not event.get("duplicate")
