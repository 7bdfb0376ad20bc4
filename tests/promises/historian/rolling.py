"""A rolling upgrade to a later release, which is drawn out over most of a trial's faults.

After each fault one node changes its release, mostly forwards. So elections, repairs and old disks all meet a cluster of both.
Every step is an event, and judge/service.py tells whether it should have been possible.
"""
import subprocess

from lab import BINARY

from .nemesis import SERVICE_S

NOVELTIES = "received the new message", "applied the new command"  # Only a build of upgrades/_next_release.py logs these.


class Rollout:
    def __init__(self, nemesis, next_release, is_made_up):
        self.nemesis, self.stage, self.record, self.chance = nemesis, nemesis.stage, nemesis.record, nemesis.chance
        self.next_release = next_release
        self.is_final = False
        self.first_version = self.stage.insist("GET", "/v1/cluster")["version"]["active"]
        self.novelties = NOVELTIES if is_made_up else ()

    def old_nodes(self):
        return [node for node in self.stage.members() if self.stage.binary_of(node) != self.next_release]

    def step(self):
        if self.is_final:
            return
        old, new = self.old_nodes(), self.nemesis.others(self.old_nodes())
        if new and self.chance.random() < 0.2:
            self.restart(self.chance.choice(new), BINARY)
        elif old:
            self.restart(self.chance.choice(old), self.next_release)
        else:
            return self.finish()
        if 0 < len(self.old_nodes()) < len(self.stage.members()):
            self.finalize()

    def restart(self, node, binary):
        with self.nemesis.shared.calm, self.record.timed("fault", name="release", aim="any", victims=[node], is_next=binary == self.next_release):
            self.chance.choice([self.stage.terminate, self.stage.terminate, self.stage.kill])(node)
            self.stage.binaries[node] = binary
            self.nemesis.become_healthy()

    def users_of_novelties(self):
        return [node for node in self.stage.nodes if any(words in self.stage.log(node) for words in NOVELTIES)]

    def finalize(self):
        with self.record.timed("finalization", old=self.old_nodes(), users=self.users_of_novelties()) as event:
            done = subprocess.run([self.next_release, "cluster", "finalize", *self.nemesis.access_words()], capture_output=True, text=True)
            event.update(ok=not done.returncode, message=done.stdout + done.stderr)
        return event["ok"]

    def finish(self):
        """A node is killed as soon as the upgrade is final, and so may not have heard. It must not serve on the old release."""
        if self.is_final:
            return
        for node in self.old_nodes():
            self.restart(node, self.next_release)
        self.stage.binary, self.is_final, late = self.next_release, True, self.nemesis.any_node()
        with self.nemesis.shared.calm, self.record.timed("fault", name="finalize", aim="any", victims=[late]):
            print(f"         finalize:any  {late}")
            with self.record.timed("command", promises=[65], what="to finalize an upgrade", state="") as event:
                event["ok"] = self.nemesis.within(SERVICE_S, self.finalize)
            self.go_back_too_late(late)
            self.nemesis.recover()
        with self.record.timed("command", promises=[65], what="to use the new version once it was final", state="") as event:
            event["ok"] = self.nemesis.within(SERVICE_S, self.is_new_version_used)

    def is_new_version_used(self):
        has_risen = self.nemesis.state().get("version", {}).get("active", 0) > self.first_version
        return has_risen and all(words in self.stage.log(node) for node in self.stage.gateways() for words in self.novelties)

    def go_back_too_late(self, node):
        stage = self.stage
        stage.kill(node)
        stage.binaries[node] = BINARY
        stage.crippled.add(node)
        with self.record.timed("command", promises=[52, 65], what="to stop a node of the old release after the upgrade was final") as event:
            stage.start(node)
            event.update(ok=self.nemesis.within(SERVICE_S, lambda: not stage.alive(node)), state=stage.log(node)[-300:])
        stage.kill(node)
        stage.crippled.remove(node)
        stage.binaries.clear()
