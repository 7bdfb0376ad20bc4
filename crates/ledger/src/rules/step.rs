//! The steps that a transaction is made of, as the log stores them.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Declaration, Predicate, RetentionWatermark, Snapshot, Table, TableId, TableSpec, TimeSpan,
    ViewChange, ViewId,
};

use super::{
    alter::AlterTable, dependencies::Dependencies, locks::CheckedWrites, offsets::Advance,
    removals::TestedBy, used_identities::UsedIdentities,
};

/// Far above any id that the ledger gives, and low enough to make a positive PostgreSQL oid.
pub const FIRST_PENDING_ID: u32 = 1 << 29;

/// One write of a transaction. The log stores these by position, so a new variant goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Makes a table, whose name must be free.
    CreateTable(TableSpec),
    /// Deletes a table for good, with its views. It must still exist, though it may be hidden.
    DropTable {
        /// The table. An id cannot hit a later table of the same name.
        id: TableId,
        /// Its name, for the error.
        name: String,
    },
    /// Makes a view, whose name must be free.
    CreateView {
        /// The view.
        name: String,
        /// The table that it summarises, which must still exist.
        table: TableId,
        /// How often that table had been altered when the query was checked.
        alterations: usize,
        /// Its query.
        select: String,
    },
    /// Drops a materialized or a plain view, which must still exist.
    DropView {
        /// The view.
        id: ViewId,
        /// Its name, for the error.
        name: String,
    },
    /// Makes a plain view, whose name must be free unless it replaces another.
    CreatePlainView {
        /// The view.
        name: String,
        /// Its query.
        select: String,
        /// Whether a plain view of that name gives way.
        or_replace: bool,
        /// Whether it was declared `MATERIALIZED`.
        is_materialized: bool,
        /// How it treats its readers.
        #[serde(default, with = "tallyfold_model::since_v12")]
        security: tallyfold_model::ViewSecurity,
    },
    /// Drops whichever plain view has this name. This is only read, from logs of format 3.
    DropPlainView(String),
    /// Drops a table, which must still exist, so that it can be brought back with its views.
    SoftDropTable {
        /// The table.
        id: TableId,
        /// Its name, for the error.
        name: String,
        /// How long it is kept.
        grace: Duration,
    },
    /// Brings back a dropped table. Its name and those of its views must be free.
    UndropTable {
        /// The table.
        id: TableId,
        /// Its name.
        name: String,
    },
    /// Changes the declaration of a table, which nobody else may have changed meanwhile.
    AlterTable(AlterTable),
    /// Stands where rows were inserted into a table, which must still have its name. Another
    /// transaction may have altered it otherwise, as long as the rows are sure to fit.
    Insert {
        /// The table.
        id: TableId,
        /// Its name, for the error.
        name: String,
        /// Its [tightenings](tallyfold_model::Declared::tightenings) when the first rows were checked.
        tightenings: u32,
    },
    /// Changes nothing, but fails if a table's rows have changed since the transaction read them.
    Unchanged {
        /// The table.
        id: TableId,
        /// Its name, for the error.
        name: String,
        /// The snapshot that was read.
        since: Snapshot,
    },
    /// Removes rows from all the batches before the transaction. This is only read, from logs that
    /// were written before a removal was held to what its statement saw.
    Delete {
        /// The table, which must still exist.
        id: TableId,
        /// Its name, for the error.
        name: String,
        /// Which rows, unless all.
        predicate: Option<Predicate>,
    },
    /// Moves a producer's offset, which must be at the start of the range, over the transaction's rows.
    Advance {
        /// The move.
        advance: Advance,
        /// The table's name, for the error.
        name: String,
        /// How often the table had been altered when the rows were read.
        alterations: usize,
    },
    /// Removes the rows that a `DELETE` has counted.
    DeleteCounted(CountedRows),
    /// Removes all the batches before the transaction.
    Truncate {
        /// The table, which must still exist.
        id: TableId,
        /// Its name.
        name: String,
        /// The snapshot of a statement that has answered before its commit. Batches that have been
        /// confirmed since must not be taken, so the step fails if there are any.
        since: Option<Snapshot>,
    },
    /// Changes nothing, but fails if a name that the transaction has read, or the name of a column
    /// under it, has been given up since.
    SameNames {
        /// Of tables and views.
        names: BTreeSet<String>,
        /// The snapshot that was read.
        since: Snapshot,
    },
    /// Gives a table that is being restored a watermark, below which it must have no batch.
    InheritWatermark {
        /// The table, which must still exist.
        id: TableId,
        /// Its name, for the error.
        name: String,
        /// The watermark.
        watermark: RetentionWatermark,
    },
    /// Changes nothing, but fails if what a new plain view reads has changed, or if a plain view has
    /// been made that may read what is dropped or replaced.
    SameDependencies(Dependencies),
    /// Changes nothing, but fails if a table has had a loss since the transaction read or counted its rows.
    NoLoss {
        /// The table.
        id: TableId,
        /// Its name, for the error.
        name: String,
        /// The snapshot that was read.
        since: Snapshot,
    },
    /// Changes nothing, but fails if the steps before it have grown the catalog to more memory than
    /// this. The gateway names the limit, so replicas agree whatever their own settings are.
    CatalogWithin(u64),
    /// Changes nothing, but fails if others may have changed rows since the gateway has checked them.
    Checked(CheckedWrites),
    /// Changes the catalog, and no table.
    Declare(Declaration),
    /// Changes nothing, but fails if the advisory lock with this id has been broken.
    StillLocked(u64),
    /// Makes, alters or drops a view that has a retention of its own.
    ChangeView(ViewChange),
    /// Like [`Self::DropView`], but does nothing if the view is gone, as when two cascades have both reached it.
    DropViewIfExists {
        /// The view.
        id: ViewId,
        /// Its name.
        name: String,
    },
    /// Changes nothing, but fails if a schema has been made or dropped, so that a new name would lie in another.
    SameSchema {
        /// What that name has before its first point.
        name: String,
        /// Whether there was such a schema.
        exists: bool,
    },
    /// Has the tables that the other steps purge kept out of sight, for as long as a backup holds them.
    KeepPurged,
    /// Bars the retraction of a keyed table's batches so far, since rows that they supersede break a new constraint.
    BarRetractions {
        /// The table.
        id: TableId,
        /// Its name.
        name: String,
    },
    /// Notes that an update has moved rows of a table without a key out of their batches. It needs version 11.
    MoveRows {
        /// The table.
        id: TableId,
        /// The rows lay within these times.
        times: TimeSpan,
    },
    /// Carries the [`CountedRows::tested_by`] of the step just before it. Only version 11 sends it.
    NoteCriterion(TableId, TestedBy),
    /// Has the rows erased that have expired in batches which have not. A `DELETE` cannot see them, so it cannot
    /// tell whether it matches some. It needs version 11.
    TrimExpired(TableId),
    /// Fails if a batch of a table has been retracted or replaced after a snapshot. It needs version 11.
    NoRetraction {
        /// The table.
        id: TableId,
        /// Its name.
        name: String,
        /// That snapshot.
        since: Snapshot,
    },
    /// Keeps the batches out of a restored table that had expired below a [floor](tallyfold_model::Floor) before
    /// its backup. It needs version 11.
    InheritFloor(TableId, RetentionWatermark),
    /// Tells a table that is being restored, and has all its batches, which identities its source had used. It
    /// needs version 13.
    InheritIdentities(TableId, Box<UsedIdentities>),
}

/// The rows that a `DELETE` has counted. No other transaction may have deleted any of them since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountedRows {
    /// The table, which must still exist.
    pub id: TableId,
    /// Its name.
    pub name: String,
    /// Which rows.
    pub predicate: Predicate,
    /// Whether every row matches, so that the table is truncated if it has no later batches.
    pub are_all: bool,
    /// The snapshot of the count. Later batches keep their rows.
    pub through: Snapshot,
    /// Known if its `WHERE` goes by more than a range of times, and does not tell single times apart.
    #[serde(default, with = "tallyfold_model::since_v12")]
    pub tested_by: Option<TestedBy>,
}

impl Step {
    /// See [`super::Transaction::displaces`].
    pub(super) fn displaces(&self, table: &Table) -> bool {
        match self {
            Self::DropTable { id, .. }
            | Self::SoftDropTable { id, .. }
            | Self::Truncate { id, .. } => *id == table.id,
            Self::AlterTable(AlterTable { id, spec, .. }) if *id == table.id => {
                spec.name != table.spec.name || spec.displaces_a_column_of(&table.spec)
            }
            _ => false,
        }
    }

    /// Whether it may delete a table for good.
    pub(crate) fn may_purge(&self) -> bool {
        matches!(self, Self::DropTable { .. } | Self::ChangeView(ViewChange::Drop { .. }))
    }

    /// Whether the commit has to know the time.
    pub(crate) fn needs_clock(&self) -> bool {
        match self {
            Self::CreateTable(spec) | Self::AlterTable(AlterTable { spec, .. }) => {
                spec.retention.is_some()
            }
            other => matches!(
                other,
                Self::SoftDropTable { .. } | Self::ChangeView(ViewChange::Drop { .. })
            ),
        }
    }

    /// What must hold too, if it rests on a reading of rows. That is a step of its own, since older logs
    /// have commits that would fail it.
    pub(crate) fn guard(&self) -> Option<Self> {
        match self {
            Self::Unchanged { id, name, since }
            | Self::DeleteCounted(CountedRows { id, name, through: since, .. }) => {
                Some(Self::NoLoss { id: *id, name: name.clone(), since: *since })
            }
            _ => None,
        }
    }

    /// Whether a transaction that only adds rows may have it.
    pub(super) fn comes_with_rows(&self) -> bool {
        matches!(
            self,
            Self::Insert { .. }
                | Self::Advance { .. }
                | Self::Checked(_)
                | Self::NoLoss { .. }
                | Self::Unchanged { .. }
                | Self::SameNames { .. }
        )
    }

    /// Whether it needs space in the catalog. `DROP` and `UNDROP` never do.
    pub(crate) fn declares(&self) -> bool {
        matches!(
            self,
            Self::CreateTable(_)
                | Self::CreateView { .. }
                | Self::CreatePlainView { .. }
                | Self::AlterTable(_)
                | Self::Declare(Declaration::CreateSchema(_) | Declaration::Note { .. })
                | Self::ChangeView(ViewChange::Create { .. } | ViewChange::Alter { .. })
        )
    }

    /// The table that it adds rows to, removes rows from or drops, and the name by which it did so.
    pub(super) fn target(&self) -> Option<(TableId, &str)> {
        match self {
            Self::DropTable { id, name }
            | Self::SoftDropTable { id, name, .. }
            | Self::Insert { id, name, .. }
            | Self::Truncate { id, name, .. }
            | Self::DeleteCounted(CountedRows { id, name, .. }) => Some((*id, name)),
            _ => None,
        }
    }
}
