//! What a node does with its folder once it has seen entries of the ledger whose loss was accepted.
//!
//! It leaves a note and stops. Its next start moves the data to a folder under `set-aside`, from which
//! repair takes back the batches that the ledger still lists. Only an operator deletes that folder.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tallyfold_host::Host;
use tallyfold_ledger::Outdated;

const ROOT: &str = "set-aside";
/// Has the beginnings of the names that must go, a line for each. It is removed last.
const NOTE: &str = "set-aside/to-do";
/// Manifests stay, since each is checked against the ledger's digest.
const ROWS: &str = "shards\ndirectories\ndelta-bases";
const WITNESSES: [&str; 2] = ["witness/replica", "witness/worker"];

pub fn leave_note(host: &Host, outdated: Outdated) -> Result<()> {
    let names = match outdated {
        Outdated::Rows => ROWS.to_owned(),
        Outdated::RowsAndLedger => format!("{ROWS}\nledger"),
    };
    Ok(host.replace(NOTE, names.as_bytes())?)
}

/// Does what a note asks, if there is one. Gives all the folders in which anything has been set aside.
pub fn carry_out(host: &Host, data_dir: &Path) -> Result<Vec<PathBuf>> {
    if data_dir.join(NOTE).try_exists()? {
        let note = String::from_utf8(host.read(NOTE)?.into())?;
        let folder = format!("{ROOT}/{:016x}", host.random());
        std::fs::create_dir(data_dir.join(&folder))?;
        for name in host.list("")? {
            if note.lines().any(|beginning| name.starts_with(beginning)) {
                host.rename(&name, &format!("{folder}/{name}"))?;
            }
        }
        host.sync_folder(&folder)?;
        for witness in WITNESSES {
            if data_dir.join(witness).try_exists()? {
                host.remove(witness)?;
            }
        }
        host.sync_folder("witness")?;
        host.remove(NOTE)?;
        host.sync_folder(ROOT)?;
    }
    let folders = host.list(ROOT)?.into_iter().map(|name| data_dir.join(ROOT).join(name));
    let has_files = |folder: &PathBuf| folder.read_dir().is_ok_and(|mut it| it.next().is_some());
    let folders = Vec::from_iter(folders.filter(has_files));
    for folder in &folders {
        tracing::warn!(
            "{} has data that was set aside, and that no erasure reaches",
            folder.display()
        );
    }
    Ok(folders)
}
