//! A node's note that it has asked for a new address, and has not heard the outcome.
//!
//! Such a request may be held up, and reach the ledger when the node is back at its old address. A
//! node that is a member as it stands writes nothing to the ledger by which the request could be
//! refused. So one that finds this note at its start has its present address recorded again, which
//! fences the request. Any other start needs no write, and so works while the ledger takes none.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tallyfold_host::Host;
use tallyfold_model::Result;

use crate::cluster::HIGH_WATER_MARK_FOLDER;

/// The note is an empty file.
pub(crate) struct MoveNote {
    path: String,
    exists: AtomicBool,
    is_inherited: bool,
}

impl MoveNote {
    /// Looks for the note of this `part` of a node, and writes one if the node is about to ask for a move.
    /// Blocks.
    pub fn open(host: &Host, part: &str, will_ask: bool) -> Result<Self> {
        let name = format!("{part}.moving");
        let path = format!("{HIGH_WATER_MARK_FOLDER}/{name}");
        let is_inherited = host.list(HIGH_WATER_MARK_FOLDER)?.contains(&name);
        if will_ask {
            // A node with a full disk must still be able to move.
            let _ = host.create(&path).and_then(|_| host.sync_folder(HIGH_WATER_MARK_FOLDER));
        }
        Ok(Self { path, exists: AtomicBool::new(is_inherited || will_ask), is_inherited })
    }

    /// Whether a request from before this start may still be on its way.
    pub fn needs_fence(&self) -> bool {
        self.is_inherited && self.exists.load(Relaxed)
    }

    /// Removes the note, once the ledger has this node's present address. One that stays costs only a write.
    pub async fn remove(&self, host: &Host) {
        if self.exists.swap(false, Relaxed) {
            let (disk, path) = (host.clone(), self.path.clone());
            let remove =
                move || disk.remove(&path).and_then(|()| disk.sync_folder(HIGH_WATER_MARK_FOLDER));
            let _ = host.io(remove).await;
        }
    }
}
