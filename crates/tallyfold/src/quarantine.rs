//! What a node does with its folder once it has seen entries of the ledger whose loss was accepted.
//!
//! It leaves a note and stops. Its next start moves the data to a folder under `set-aside`, from which
//! repair takes back the batches that the ledger still lists. Only an operator deletes that folder.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tallyfold_host::Host;
use tallyfold_ledger::Outdated;

const ROOT: &str = "set-aside";
/// Has the beginnings of the names that must go, a line for each. It is removed last.
const NOTE: &str = "set-aside/to-do";
/// Manifests stay, since each is checked against the ledger's digest.
const ROWS: &str = "shards\ndirectories\ndelta-bases";
const HIGH_WATER_MARKS: [&str; 2] = ["witness/replica", "witness/worker"];

pub fn leave_note(host: &Host, outdated: Outdated) -> Result<()> {
    let names = match outdated {
        Outdated::Rows => ROWS.to_owned(),
        Outdated::RowsAndLedger => format!("{ROWS}\nledger"),
    };
    Ok(host.replace(NOTE, names.as_bytes())?)
}

/// Does what a note asks, if there is one. Gives all the folders in which anything has been
/// quarantined.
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
        for high_water_mark in HIGH_WATER_MARKS {
            if data_dir.join(high_water_mark).try_exists()? {
                host.remove(high_water_mark)?;
            }
        }
        host.sync_folder("witness")?;
        host.remove(NOTE)?;
        host.sync_folder(ROOT)?;
    }
    let mut folders = Vec::new();
    for path in host.list(ROOT)?.iter().map(|name| format!("{ROOT}/{name}")) {
        let names = match host.list(&path) {
            Err(error) if error.kind() == ErrorKind::NotADirectory => continue,
            names => names.with_context(|| format!("listing {path}"))?,
        };
        if !names.is_empty() {
            let folder = data_dir.join(path);
            tracing::warn!(
                "{} has data that was set aside, and that no erasure reaches",
                folder.display()
            );
            folders.push(folder);
        }
    }
    Ok(folders)
}

#[cfg(test)]
mod tests {
    use tallyfold_host::LocalMachine;

    use super::*;

    #[tokio::test]
    async fn a_folder_that_cannot_be_listed_is_not_taken_for_empty() {
        let dir = tempfile::tempdir().unwrap();
        let host = Host::new(LocalMachine::new(dir.path(), 1, 1 << 20).unwrap());
        host.replace("set-aside/full/delta-bases", b"rows").unwrap();
        host.replace("set-aside/to-do.draft", b"").unwrap();
        let root = dir.path().join(ROOT);
        std::fs::create_dir(root.join("empty")).unwrap();
        assert_eq!(carry_out(&host, dir.path()).unwrap(), [root.join("full")]);

        // A link to itself fails as a folder on a failing disk does.
        std::os::unix::fs::symlink("failing", root.join("failing")).unwrap();
        assert!(carry_out(&host, dir.path()).is_err());
    }
}
