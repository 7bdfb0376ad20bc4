"""A client that saves names and removes them again, so that the nodes' folders can be searched for them once they are erased."""
import contextlib

from .client import Client, in_doubt

TABLE = "CREATE TABLE IF NOT EXISTS secrets (seq INT, is_secret BOOLEAN, name TEXT) WITH (cluster_by = 'name')"
VIEW = "CREATE MATERIALIZED VIEW IF NOT EXISTS secrets_view AS SELECT seq % 3 AS third, count(DISTINCT name) AS names, max(name) AS last FROM secrets GROUP BY 1"


class Confider(Client):
    pause_s = 1

    def __init__(self, shared, name):
        super().__init__(shared, name)
        self.kept = {}
        self.removed = []

    def step(self):
        seq = next(self.seqs)
        name = "".join(self.chance.choices("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz", k=24))
        if self.send("PUT", seq, f"seq,is_secret,name\n{seq},true,{name}\n{seq},false,public\n"):
            self.kept[seq] = name
        self.statement("chore", "SELECT * FROM secrets_view")
        self.statement("chore", "SELECT name, count(*) FROM secrets GROUP BY name")
        if len(self.kept) > 5:
            seq = self.chance.choice(list(self.kept))
            if self.send("DELETE", seq) if self.chance.random() < 0.5 else self.insist(f"DELETE FROM secrets WHERE seq = {seq} AND is_secret")["status"] == 200:
                self.removed.append(self.kept.pop(seq))

    def send(self, method, seq, body=None):
        for _ in self.attempts():
            with self.record.timed("chore", node=self.gateway()) as event:
                self.request(event, method, self.batch_path("secrets", self.name, seq), body, {"Content-Type": "text/csv"})
            if not in_doubt(event):
                return event["status"] == 200

    def search_folders(self):
        """`system.erasures` has just said that all is done. Compression may hide a name, but cannot show one that is not there."""
        found = []
        for node in self.stage.members():
            for path in self.stage.data(node).rglob("*"):
                with contextlib.suppress(OSError):
                    content = path.read_bytes()
                    found += [f"{name} in {path.relative_to(self.stage.folder)}" for name in self.removed if name.encode() in content][:1]
        self.record.add("erasure", what="to take removed names out of all folders, though it says that it has", ok=not found, state=found)
