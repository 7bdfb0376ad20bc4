//! What `ALTER TABLE`, `DROP TABLE` and `UNDROP TABLE` have done to a table.
//!
//! No stored row is touched by any of them. Columns are only appended or renamed, so a position means
//! the same column for ever, and the history has what is needed to read a batch as it was first read.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{RetentionWatermark, Snapshot, Span, StateSource, TableSpec, View};

/// The changes to one table. It is empty for a table that is as it was created.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Every `ALTER TABLE`, oldest first.
    pub alterations: Vec<Arc<Alteration>>,
    /// The earlier snapshots at which the table was hidden.
    pub absences: Vec<Span>,
    /// Present while no client can see the table.
    pub hidden: Option<Arc<Hidden>>,
    /// Of two dropped tables, the one that was dropped later has the higher number. One snapshot may
    /// hold several drops, and those of an open transaction have none yet.
    pub drop_number: u64,
}

/// One `ALTER TABLE`, as the difference that leads back to the table before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alteration {
    /// The first snapshot that has the change.
    pub snapshot: Snapshot,
    /// The table's retention watermark at that snapshot.
    pub watermark: RetentionWatermark,
    /// How many columns the table had before.
    pub former_width: usize,
    /// The position and the former name of each column that was renamed.
    pub former_names: Vec<(usize, String)>,
    /// The table's retention before.
    pub former_retention: Option<Duration>,
}

/// The state of a table that has no name for now. Its rows are kept and repaired like any others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hidden {
    /// Why it is hidden.
    pub reason: HiddenReason,
    /// The first snapshot at which it is hidden.
    pub since: Snapshot,
    /// The ledger's steady time at which it is deleted for good, in microseconds.
    pub purge_at_micros: i64,
}

/// Why a table is hidden.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HiddenReason {
    /// It was dropped with these views, and `UNDROP TABLE` can bring them back.
    Dropped(Vec<Arc<View>>),
    /// An open transaction has created it, and needs a place for its rows before it commits.
    Reserved,
    /// It is the state table of a materialized view. It is purged only if that view has been dropped.
    States(StateSource),
    /// It has been dropped for good, and is kept only until a backup that may need it has ended.
    Purged,
}

impl Alteration {
    /// The change from one declaration of a table to the next.
    pub fn between(
        before: &TableSpec,
        after: &TableSpec,
        snapshot: Snapshot,
        watermark: RetentionWatermark,
    ) -> Self {
        let pairs = before.columns.iter().zip(&after.columns).enumerate();
        let renamed = pairs.filter(|(_, (old, new))| old.name != new.name);
        Self {
            snapshot,
            watermark,
            former_width: before.columns.len(),
            former_names: renamed.map(|(at, (old, _))| (at, old.name.clone())).collect(),
            former_retention: before.retention,
        }
    }
}

impl History {
    /// The snapshot of the last `ALTER TABLE`, or the empty one.
    pub fn last_altered(&self) -> Snapshot {
        self.alterations.last().map_or(Snapshot::EMPTY, |last| last.snapshot)
    }

    /// Whether a column has been renamed since a snapshot.
    pub fn has_renamed_since(&self, at: Snapshot) -> bool {
        self.alterations.iter().any(|it| it.snapshot > at && !it.former_names.is_empty())
    }

    /// The snapshot of the last `ALTER TABLE` among those that a snapshot has.
    pub fn last_altered_through(&self, at: Snapshot) -> Snapshot {
        let snapshots = self.alterations.iter().map(|alteration| alteration.snapshot);
        snapshots.rev().find(|&snapshot| snapshot <= at).unwrap_or_default()
    }
}
