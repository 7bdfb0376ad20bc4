//! The ledger at one snapshot, for a reader that needs several of its parts to agree.

use std::sync::Arc;

use tallyfold_model::{Catalog, Snapshot, TableId};

use crate::{Offsets, rules::State};

/// The newest state that a replica had at some moment. It does not move on.
pub struct LedgerHead {
    /// Its snapshot.
    pub snapshot: Snapshot,
    pub(crate) state: State,
}

impl LedgerHead {
    /// The tables and views.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.state.catalog
    }

    /// The offsets of a table's producers.
    pub fn offsets(&self, table: TableId) -> Offsets {
        self.state.offsets.get(&table).cloned().unwrap_or_default()
    }

    /// The snapshot of a table's last removal, or the empty one.
    pub fn last_removal(&self, table: TableId) -> Snapshot {
        self.state.last_removal(table)
    }
}
