"""`_next_release.py TREE` turns a copy of the source into a next release, as CONTRIBUTING.md says one is made.

It has one more version, with a new message and a new command of the ledger. Every replica tries to use both ten times a second,
without looking at the version, so only the system's own guards hold them back. A node logs each that it receives or applies.
With CONTROL=1 the two claim to be of the old version, which is the mistake that rolling-upgrade.py must notice.
"""
import os
import pathlib
import re
import sys

SINCE = "tallyfold_model::VersionRange::SUPPORTED." + ("oldest" if os.environ.get("CONTROL") else "newest")
NOVELTIES = """
#[derive(serde::Serialize, serde::Deserialize)]
struct NewMessage(u64);
crate::cluster::message!(NewMessage => (), 255, Maintenance, { const SINCE: tallyfold_model::Version = SINCE_VALUE; });

fn use_novelties(node: &Arc<Node>) {
    node.serve(|_, _, NewMessage(_)| async {
        tracing::info!("received the new message");
        Ok(())
    });
    let node = node.clone();
    node.host.clone().spawn(async move {
        loop {
            sleep(Duration::from_millis(100)).await;
            let _ = node.submit(vec![Command::NewCommand(7)]).await;
            for replica in node.cluster.other_replicas() {
                let _ = node.cluster.call(replica, NewMessage(7), Duration::from_secs(1)).await;
            }
        }
    });
}
""".replace("SINCE_VALUE", SINCE)


def edit(path, pattern, replacement):
    file = pathlib.Path(sys.argv[1], "crates", path)
    text, count = re.subn(pattern, replacement, file.read_text(), count=1, flags=re.DOTALL)
    if not count:
        sys.exit(f"{path} no longer has {pattern}")
    file.write_text(text)


edit("model/src/version.rs", r"(const SUPPORTED.*?newest: )(\S+) }", r"\1Version(\2.0 + 1) }")
edit("ledger/src/rules/command.rs", r"(pub enum Command \{.*?\n)}", r"\1    NewCommand(u64),\n}")
edit("ledger/src/rules/versions.rs", r"Self::Once \{", rf"Self::NewCommand(_) => {SINCE},\n\g<0>")
edit("ledger/src/rules/state/apply.rs", r"Command::Promote\(", r'Command::NewCommand(_) => tracing::info!("applied the new command"),\n\g<0>')
edit("ledger/src/ledger/mod.rs", r"consensus::serve\(&node\);", r"\g<0> use_novelties(&node);")
edit("ledger/src/ledger/mod.rs", r"\Z", NOVELTIES)
