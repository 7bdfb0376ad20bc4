"""Clients that run `tallyfold load` and `tallyfold verify` under the faults, and kill them now and then."""
import subprocess

from .client import Client

COMMAND_S = 15
VERIFIED_QUERIES = [
    "SELECT count(*), sum(n), var_samp(n) FROM loaded",
    "SELECT district, sum(kwh), (SELECT count(*) FROM loaded) FROM rates GROUP BY 1",
    "SELECT count(*) FROM loaded WHERE n % 100 NOT IN (SELECT i FROM rates)",
    "SELECT district, count(*), avg(kwh) FROM mended GROUP BY 1",
]


class ToolUser(Client):
    def run_tool(self, verb, *words, patience_s=COMMAND_S):
        """Its event, whose `exit` is None if it was killed."""
        with self.record.timed("tool", verb=verb, exit=None, printed="") as event:
            try:
                done = subprocess.run(list(map(str, [self.stage.binary, verb, *words, *self.access_words()])), capture_output=True, text=True, timeout=patience_s)
                event.update(exit=done.returncode, printed=done.stdout[-1000:] + done.stderr[-600:])
            except subprocess.TimeoutExpired:
                pass
        return event


class Loader(ToolUser):
    """Two loads at once follow a file that grows, and that mostly ends within a line."""
    pause_s = 1.5

    def __init__(self, shared, name):
        super().__init__(shared, name)
        self.file = self.stage.folder / "growing.csv"
        self.whole = "".join(f"{n}\n" for n in range(100_000, 300_000))
        self.length = 100

    def step(self):
        self.length += self.chance.choice([0, 3, 200, 1000])
        self.file.write_text("n\n" + self.whole[:self.length])
        loads = self.at_once(*[lambda: self.load(self.pick({COMMAND_S: 3, self.chance.uniform(0.01, 0.2): 1}))] * 2)
        if any(load["exit"] == 0 for load in loads):
            self.count()

    def load(self, patience_s):
        return self.run_tool("load", "loaded", self.file, patience_s=patience_s)

    def count(self):
        numbers = list(map(int, self.whole[:self.length].split()))
        self.statement("scene", "SELECT count(*), sum(n % 1000)::INT FROM loaded", promises=[56], due=[[[len(numbers), sum(n % 1000 for n in numbers)]]],
                       must_answer=True, why="after a load has ended well, the table has other rows than the file")

    def load_last(self):
        """No load that failed or was killed may stand in its way."""
        self.file.write_text("n\n" + self.whole[:self.length])
        load = self.load(60)
        self.record.add("command", promises=[56], what="to finish a load while it was healthy", ok=load["exit"] == 0, state=load["printed"])
        if load["exit"] == 0:
            self.count()


class Verifier(ToolUser):
    """A fault may leave `verify` without a verdict, but not with a mismatch."""
    pause_s = 4

    def step(self):
        sql = self.chance.choice(VERIFIED_QUERIES)
        run = self.run_tool("verify", sql, *self.chance.choice([[], ["--partial"]]))
        if run["exit"] == 0 or "MISMATCH" in run["printed"]:
            self.record.add("command", promises=[57], what="to give an answer that `verify` calls right", ok=run["exit"] == 0, sql=sql, state=run["printed"])
