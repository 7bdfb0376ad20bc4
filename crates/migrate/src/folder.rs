//! Finds the parts of a node's folder that an earlier release has written, and moves them aside.
//!
//! Each part is known by its own files and moved by one rename, since an operator may put back an old
//! copy of any of them. Whatever lies in `migrating/` or `shards-migrating/` has yet to be converted.

use std::io::ErrorKind;

use tallyfold_host::Host;
use tallyfold_ledger::{rules::LogPosition, storage::frame};
use tallyfold_model::{Code, Error, Result};

use crate::{format4, ledger, manifests, store};

pub const ROOT: &str = "migrating";
/// What is being deleted.
const TRASH: &str = "migrated";
const HIGH_WATER_MARKS: [&str; 2] = ["witness/replica", "witness/worker"];
const SLOT_BYTES: usize = 512;

/// What a node has to convert.
pub struct OldParts {
    /// The name of its replica's folder, which is the id of its cluster.
    pub ledger: Option<String>,
    pub has_store: bool,
    /// The quarantined folders that have an old store.
    pub quarantine: Vec<Host>,
    has_others: bool,
}

impl OldParts {
    pub fn has_any(&self) -> bool {
        self.ledger.is_some() || self.has_store || !self.quarantine.is_empty() || self.has_others
    }
}

pub fn move_old_parts(host: &Host, quarantined: &[Host]) -> Result<OldParts> {
    for disk in quarantined.iter().chain([host]) {
        if disk.list("")?.iter().any(|name| name == TRASH) {
            disk.remove(TRASH)?;
        }
    }
    HIGH_WATER_MARKS.iter().try_for_each(|path| convert_high_water_mark(host, path))?;
    for name in host.list("ledger")?.iter().filter(|name| u32::from_str_radix(name, 16).is_ok()) {
        let folder = format!("ledger/{name}");
        ledger::remove_superseded_files(host, &folder)?;
        if !ledger::is_old(host, &folder) {
            continue;
        }
        let moved = ledger::old_folder(name);
        if !host.list(&moved)?.is_empty() {
            let message = format!(
                "both {folder} and {moved} are ledgers of an earlier release; move the older one away"
            );
            return Err(Error::new(Code::AlreadyExists, message));
        }
        move_aside(host, &folder, &moved)?;
    }
    if manifests::are_old(host) && host.list(manifests::OLD_ROOT)?.is_empty() {
        move_aside(host, manifests::ROOT, manifests::OLD_ROOT)?;
    }
    let (has_store, mut quarantine) = (store::move_old_store(host)?, Vec::new());
    for disk in quarantined {
        quarantine.extend(store::move_old_store(disk)?.then(|| disk.clone()));
    }
    let parts = host.list(ROOT)?;
    let ledger = parts.iter().find_map(|part| part.strip_prefix(ledger::PREFIX));
    Ok(OldParts {
        ledger: ledger.map(String::from),
        has_store,
        quarantine,
        has_others: !parts.is_empty(),
    })
}

/// Whether there is a file whose format can be told, and every such file is old.
pub fn are_all_old(are_old: impl Iterator<Item = bool>) -> bool {
    let mut are_old = are_old.peekable();
    are_old.peek().is_some() && are_old.all(|is_old| is_old)
}

/// Renames a file or a folder durably.
pub fn move_aside(host: &Host, from: &str, to: &str) -> Result<()> {
    // A host makes a folder only for a file.
    host.replace(&format!("{}/begun", parent(to)), &[])?;
    remove(host, to)?;
    host.rename(from, to)?;
    host.sync_folder(parent(to))?;
    Ok(host.sync_folder(parent(from))?)
}

/// Deletes a file or a folder durably, if it is there. A kill leaves all of it or nothing under its name.
pub fn remove(host: &Host, path: &str) -> Result<()> {
    match host.rename(path, TRASH) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        outcome => outcome?,
    }
    host.sync_folder(parent(path))?;
    Ok(host.remove(TRASH)?)
}

fn parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// The file has two slots, which differ from today's only in the number of their format.
fn convert_high_water_mark(host: &Host, path: &str) -> Result<()> {
    let file = frame::read(host, path).map_err(|error| error.at(path))?;
    let slots = Vec::from_iter(file.chunks(SLOT_BYTES));
    let old = slots.iter().filter_map(|slot| format4::first_value::<LogPosition>(slot)).max();
    let new = slots.iter().filter_map(|slot| frame::first_value(slot).ok()?).max();
    match old {
        Some(seen) if new < old => Ok(host.replace(path, &frame::seal(&seen))?),
        _ => Ok(()),
    }
}
