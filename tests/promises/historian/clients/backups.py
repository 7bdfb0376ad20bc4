"""A client that backs the cluster up again and again, and in the end restores it elsewhere.

What a backup's files hold, and what the restored tables answer, become answers `as_of` the backup's snapshot, and are judged like any other.
"""
import contextlib
import json
import re
import subprocess

import pyarrow as pa
import pyarrow.parquet as parquet
from lab import Cluster

from ..queries import EVERY_COLUMN, census, sql_of
from ..rows import TABLES, TABLES_WITH_REMOVALS, body_of, first_names
from .client import Client, as_in_json

COMMAND_S = 180
REPLAYS_OF_EACH_TABLE = 100
COMPARED_TABLES = [table for table in TABLES if table not in ("altered", "fleeting")]  # The names of one are in flux, and the other expires.


class Archivist(Client):
    pause_s = 10

    def __init__(self, shared, name):
        super().__init__(shared, name)
        self.folder = self.stage.folder / "backup"
        self.biller = None    # reads the keyed tables, once there are any
        self.annalist = None  # and the views with a retention
        self.surveyor = None  # and the fleet

    def run_command(self, *words):
        """What it said if it failed, and else None."""
        try:
            done = subprocess.run([self.stage.binary, *map(str, words)], capture_output=True, text=True, timeout=COMMAND_S)
        except subprocess.TimeoutExpired:
            return f"it did not end in {COMMAND_S} s"
        return f"{done.returncode}: {done.stderr.strip()[-600:]}" if done.returncode else None

    def demand(self, promises, what, *words):
        with self.record.timed("command", promises=promises, what=what) as event:
            event["state"] = self.run_command(*words)
            event["ok"] = not event["state"]
        return event["ok"]

    def backup_words(self):
        """Every third seed keeps a keyed table's current rows apart, if the release has that flag."""
        is_apart = self.shared.seed % 3 == 0 and self.knows("backup", "--current-rows")
        return "backup", "--to", self.folder, *["--current-rows"] * is_apart, *self.access_words()

    def knows(self, command, flag):
        return flag in subprocess.run([self.stage.binary, command, "--help"], capture_output=True, text=True).stdout

    def check_an_earlier_backup(self):
        if not self.knows("restore", "--list"):
            return
        with self.record.timed("command", promises=[53], what="to list its backups, with the newest one last") as event:
            done = subprocess.run([self.stage.binary, "restore", "--list", "--from", self.folder], capture_output=True, text=True)
            listed = re.findall(r"snapshot (\d+)", done.stdout)
            event.update(ok=not done.returncode and listed[-1:] == [str(self.manifest()["snapshot"])], state=f"{done.returncode}: {done.stdout[-300:]} {done.stderr[-300:]}")
        if earlier := listed[:-1]:
            self.demand([53], "to keep an earlier backup whole", "restore", "--check", "--snapshot", self.chance.choice(earlier), "--from", self.folder)

    def step(self):
        """A fault may make a backup fail, but the earlier one must then still be whole."""
        biller = self.biller
        with self.record.timed("backup") as event:
            event["failure"] = self.run_command(*self.backup_words())
        if (self.folder / "manifest.json").exists():
            if self.demand([53], "to leave a backup that can be restored", "restore", "--check", "--from", self.folder) and not event["failure"]:
                self.read_files(event["start"])
                if biller:
                    biller.read_backup(self.folder, self.manifest()["snapshot"])
            self.check_an_earlier_backup()

    def manifest(self):
        return json.loads((self.folder / "manifest.json").read_text())["backup"]

    def add_answer(self, query, snapshot, rows, promise, **fields):
        self.record.add("answer", table=query["table"], query=query, node="backup", version=0, status=200, complete=True, missing=[],
                        snapshot=snapshot, rows=rows, also_tests=promise, **fields)

    def read_files(self, began):
        """The backup is of the present, so it must also have every write that was confirmed before it began."""
        manifest = self.manifest()
        for table in manifest["tables"]:
            if (name := table["spec"]["name"]) in COMPARED_TABLES:
                files = [parquet.read_table(self.folder / "tables" / name / part["file"], columns=["b", "kwh"]) for part in table["parts"]]
                lines = pa.concat_tables(files).group_by("b").aggregate([([], "count_all"), ("kwh", "sum")]).to_pylist() if files else []
                rows = [[line["b"], line["count_all"], as_in_json(line["kwh_sum"])] for line in lines]
                self.add_answer(census(name), manifest["snapshot"], rows, 53, start=began)

    @contextlib.contextmanager
    def restored(self, nodes):
        """Another cluster that has been filled from a new backup, or None."""
        with Cluster(nodes, "--base-port", str(9000 + 100 * nodes), binary=self.stage.binary) as other:  # A node that was just killed may still hold its port.
            is_done = self.demand([53], "to finish a backup while it was healthy", *self.backup_words()) and self.demand(
                [54], "to be restored from its backup", "restore", "--from", self.folder, "--url", f"http://{other.nodes['n0']['http']}")
            yield other if is_done else None

    def restore_before_losses(self):
        with self.restored(6) as other:
            if other and self.annalist:
                self.annalist.read_restored(other, self.manifest()["snapshot"])
            if other and self.surveyor:
                self.surveyor.read_restored(other, self.manifest()["snapshot"])
            if other and self.biller:
                self.biller.read_backup(self.folder, self.manifest()["snapshot"])
                self.biller.read_restored(other, self.manifest()["snapshot"])
            if other and self.annalist:  # By now more of its rows have expired.
                self.annalist.read_restored(other, self.manifest()["snapshot"])

    def restore_elsewhere(self):
        with self.restored(3) as other:
            if not other:
                return
            snapshot = self.manifest()["snapshot"]
            for table in COMPARED_TABLES:
                query = census(table, measures=EVERY_COLUMN)
                answer = other.insist("POST", "/v1/query", {"sql": sql_of(query, first_names(table))})
                self.add_answer(query, snapshot, answer["rows"], 54, as_of=snapshot, given_up=answer.get("given_up", []))
            for table in set(COMPARED_TABLES) & {"readings", *TABLES_WITH_REMOVALS}:
                saved = self.shared.saved[table]
                for old in self.chance.sample(saved, min(len(saved), REPLAYS_OF_EACH_TABLE)):
                    self.replay(other, table, old)

    def replay(self, other, table, old):
        path = self.batch_path(table, old.producer, old.seq, **old.options)
        status, reply = other.call("PUT", path, body_of(old.batch, old.names, old.format), content_type=old.format)
        self.record.add("replay", table=table, producer=old.producer, seq=old.seq, tag=old.batch["tag"], outcome=status,
                        is_duplicate=status == 200 and reply["duplicate"], message=str(reply), **old.options)
