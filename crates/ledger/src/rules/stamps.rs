//! The time of each snapshot that changes something, so that a time names exactly one.
//!
//! The leader stamps an entry as it proposes that. So a write that was confirmed before some time has an earlier
//! stamp, and one that was sent after it has a later stamp. The state has the newest stamps, and the index has pages
//! of the others.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::Snapshot;

use super::records::Records;

/// The newest stamps are copied at each entry, and a page's key takes as much as ten stamps.
const STAMPS_IN_A_PAGE: usize = 128;

/// A snapshot whose answers may differ from those of the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub snapshot: Snapshot,
    /// `None` if a new leader had yet to ask the voters for the time.
    pub wall_micros: Option<i64>,
}

/// Some stamps, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StampPage {
    /// The last change before the first of them. No later one is left out.
    pub after: Snapshot,
    pub all: Arc<Vec<Stamp>>,
}

impl StampPage {
    /// Adds the stamp of the first change after `last_change`.
    pub(super) fn add(&mut self, last_change: Snapshot, stamp: Stamp, records: &mut impl Records) {
        if self.all.len() >= STAMPS_IN_A_PAGE {
            records.add_stamps(std::mem::take(self));
        }
        if self.all.is_empty() {
            self.after = last_change;
        }
        Arc::make_mut(&mut self.all).push(stamp);
    }
}
