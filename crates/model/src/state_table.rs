//! State tables, in which materialized views with a retention of their own outlive their rows.
//!
//! ```text
//! the view  =  the fold of its table's rows  +  the merge of its state table's rows
//! ```
//!
//! A state table is a hidden table under its view's name, with the view's keys and mergeable states.
//! The one ledger entry that expires rows of the table also counts their states, so a row is always in
//! just one of the two terms. In all other respects its batches are like any others.

use std::{fmt::Display, sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use serde::{Deserialize, Serialize};

use crate::{
    Catalog, Code, Error, HiddenReason, Reason, Result, RetentionWatermark, Table, TableId,
    TableSpec, TimeSpan, View,
};

/// In the name of a state table's column of distinct counts, the seed of their hash follows this.
pub const SEEDED: &str = " seeded ";

/// A column's name as it may be shown.
pub fn without_seed(column: &str) -> &str {
    split_seed(column).map_or(column, |(name, _)| name)
}

/// The name of a view's key never begins with `#`.
fn split_seed(column: &str) -> Option<(&str, i64)> {
    let (name, seed) = column.split_once(SEEDED).filter(|_| column.starts_with('#'))?;
    Some((name, seed.parse().ok()?))
}

impl TableSpec {
    /// The seed of a state table's distinct counts, if it has one. The cluster's own would not do, since a
    /// backup takes them to other clusters.
    pub fn sketch_seed(&self) -> Option<i64> {
        self.columns.iter().find_map(|column| Some(split_seed(&column.name)?.1))
    }
}

/// What a state table is filled from. `ALTER TABLE` leaves this alone, so its columns keep their meaning.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateSource {
    /// The table whose expiring rows are folded into it.
    pub table: TableId,
    /// The view's query, as it was first written.
    pub select: String,
    /// How the table was declared then.
    pub first_spec: Arc<TableSpec>,
    /// The view's retention, unless that is for ever.
    pub retention: Option<Duration>,
    /// Whether the view has been dropped. Rows are still folded, so that it can be brought back whole.
    pub is_dropped: bool,
    /// Whether its query has a form that version 12 typed otherwise, and means that as version 13 types it.
    #[serde(default, with = "crate::since_v12", skip_serializing_if = "std::ops::Not::not")]
    pub is_since_v13: bool,
}

/// A change to a view with a state table. The ledger's log stores these by position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ViewChange {
    /// Makes the view and its state table.
    Create {
        /// The state table, under the view's name.
        spec: TableSpec,
        /// The view's definition.
        source: StateSource,
        /// How often the view's table had been altered when the query was checked.
        alterations: usize,
    },
    /// Makes a view around the states of a dropped one, or around a table that a restore has filled.
    Attach {
        /// That table.
        states: TableId,
        /// The view's name.
        name: String,
        /// Its query, by the present names.
        select: String,
        /// Its definition.
        source: StateSource,
        /// As for [`Self::Create`].
        alterations: usize,
    },
    /// Gives the view another retention.
    Alter {
        /// Its state table.
        states: TableId,
        /// How often that had been altered before.
        alterations: usize,

        /// The state table's new declaration.
        spec: TableSpec,
        /// The view's new retention.
        retention: Option<Duration>,
    },
    /// Drops the view.
    Drop {
        /// Its state table.
        states: TableId,
        /// Its name.
        name: String,
        /// Whether it is one that had been dropped already.
        was_dropped: bool,
        /// How long its states are kept.
        grace: Duration,
    },
}

impl ViewChange {
    /// Whether the view ceases to have its name, so that no plain view may read it.
    pub fn gives_up_name(&self) -> bool {
        matches!(self, Self::Drop { was_dropped: false, .. })
    }

    /// The name by which the statement has called the view.
    pub fn name(&self) -> &str {
        match self {
            Self::Create { spec, .. } | Self::Alter { spec, .. } => &spec.name,
            Self::Attach { name, .. } | Self::Drop { name, .. } => name,
        }
    }
}

impl Table {
    /// What it is filled from, if it is a state table.
    pub fn state_source(&self) -> Option<&StateSource> {
        let HiddenReason::States(source) = &self.history.hidden.as_ref()?.reason else {
            return None;
        };
        Some(source)
    }

    /// Fails if this state table's retention should keep one of some new rows of its view's table, and its
    /// watermark would hide their states. A retention that was once shorter leaves it that high.
    /// `bucket` is the width of the view's bucket of time.
    pub fn require_keepable(
        &self,
        table: &Self,
        rows: &RecordBatch,
        bucket: Duration,
        now: i64,
    ) -> Result<()> {
        let Some(times) = table.spec.time_column.map(|at| rows.column(at)) else { return Ok(()) };
        let Some(mut least) = self.due_below_watermark(now) else { return Ok(()) };
        if table.spec.expires_by_row() {
            least = least.max(table.watermark);
        }
        let safe = RetentionWatermark(self.watermark.0.saturating_add(bucket.as_micros() as i64));
        if safe.spares(times).true_count() < least.spares(times).true_count() {
            let why = "a row is as old as groups that a shorter retention has dropped, and could not be kept";
            return Err(self.refusal_of_row(why));
        }
        Ok(())
    }

    /// The same test of new states within some times: whether its watermark may hide one that it should keep.
    pub fn would_hide(&self, times: Option<TimeSpan>, now: i64) -> bool {
        self.due_below_watermark(now).zip(times).is_some_and(|(due, times)| {
            times.overlaps(TimeSpan { first: due.0, ..self.watermark.times_below() })
        })
    }

    /// Where its watermark belongs at a time, if a shorter retention has left it higher than that.
    fn due_below_watermark(&self, now: i64) -> Option<RetentionWatermark> {
        let due = self.spec.retention.map(|kept| RetentionWatermark::at(now, kept));
        // A restored one was filled before it was hidden, and does not know its former retentions.
        let may_be_restored =
            self.history.hidden.as_ref().is_some_and(|it| self.created < it.since);
        let may_have_grown =
            self.spec.retention.is_none() || self.has_changed_retention() || may_be_restored;
        Some(due.unwrap_or_default()).filter(|&due| may_have_grown && due < self.watermark)
    }

    /// How this state table's view refuses a new row of its table.
    pub fn refusal_of_row(&self, why: impl Display) -> Error {
        Error::new(Code::BadRow, format!("in the view {:?}: {why}", self.spec.name))
            .because(Reason::RefusedByView)
    }

    /// For a state table with a retention, how much earlier than its rows a group's time may be. That is the
    /// start of its bucket, so states are kept longer than their view says by the bucket's width.
    pub fn bucket_micros(&self) -> i64 {
        let both = self.spec.retention.zip(self.state_source().and_then(|it| it.retention));
        both.map_or(0, |(own, of_view)| own.saturating_sub(of_view).as_micros() as i64)
    }
}

impl Catalog {
    /// The state tables that a table's expiring rows are folded into.
    pub fn state_tables(&self, table: TableId) -> impl Iterator<Item = &Arc<Table>> {
        self.tables
            .values()
            .filter(move |it| it.state_source().is_some_and(|source| source.table == table))
    }

    /// The state table of a view, if it has a retention of its own.
    pub fn states_of(&self, view: &View) -> Option<&Arc<Table>> {
        let is_in_use = |table: &Table| table.state_source().is_some_and(|it| !it.is_dropped);
        self.state_tables(view.table).find(|it| it.spec.name == view.name && is_in_use(it))
    }

    /// The same by the view's name.
    pub fn states_named(&self, name: &str) -> Option<&Arc<Table>> {
        self.states_of(self.view(name)?)
    }

    /// The state table of the view that was dropped last under this name, if it can be brought back.
    pub fn dropped_states(&self, name: &str) -> Option<&Arc<Table>> {
        let dropped =
            self.tables.values().filter(|it| it.state_source().is_some_and(|it| it.is_dropped));
        dropped.filter(|it| it.spec.name == name).max_by_key(|it| it.history.drop_number)
    }

    /// Whether clients can read a table's rows, be it through a view.
    pub fn is_in_use(&self, table: &Table) -> bool {
        table.is_visible() && !self.conceals(table.id)
            || self.states_named(&table.spec.name).is_some_and(|it| it.id == table.id)
    }

    /// The tables that are [in use](Self::is_in_use).
    pub fn tables_in_use(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.tables.values().filter(|table| self.is_in_use(table))
    }

    /// The table whose rows a state table sums up, or any other table itself. Rights go by its name.
    pub fn origin_of<'a>(&'a self, table: &'a Table) -> &'a Table {
        table.state_source().and_then(|it| self.tables.get(&it.table)).map_or(table, Arc::as_ref)
    }
}
