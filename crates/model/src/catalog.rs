//! The tables and views that exist.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Code, Entry, Error, Floor, Loss, PartitionId, Result, Snapshot, TableId, TableSpec, ViewId,
};

/// A table that the ledger has recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// Its id.
    pub id: TableId,
    /// The first snapshot in which it exists.
    pub created: Snapshot,
    /// What was declared.
    pub spec: TableSpec,
    /// How far its retention has come.
    pub floor: Floor,
    /// The batches that have been given up, oldest loss first. The list only grows.
    pub losses: Vec<Arc<Loss>>,
}

impl Table {
    /// Its losses in one partition.
    pub fn losses_in(&self, partition: PartitionId) -> impl Iterator<Item = &Arc<Loss>> {
        self.losses.iter().filter(move |loss| loss.partition == partition)
    }

    /// Whether a committed batch has neither expired nor been given up.
    pub fn counts(&self, partition: PartitionId, entry: &Entry) -> bool {
        !self.floor.is_above(entry.extent.times)
            && !self.losses_in(partition).any(|loss| loss.has(entry.snapshot, entry.attempt))
    }

    /// The highest floor that this table can have without a batch expiring.
    pub fn last_floor_of(&self, entry: &Entry) -> Floor {
        let limited = self.spec.retention.zip(entry.extent.times);
        limited.map_or(Floor(i64::MAX), |(retention, times)| Floor::under(times.last, retention))
    }
}

/// A materialized view: a standing request that each partition keep some states ready.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Its id.
    pub id: ViewId,
    /// Its name, which no table or other view has.
    pub name: String,
    /// The table that it summarises.
    pub table: TableId,
    /// Its `SELECT`. Text outlives any version of the planner.
    pub select: String,
}

/// A plain view: a name for a query. The names in that query are looked up whenever it is read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlainView {
    /// Its id, which no materialized view has.
    pub id: ViewId,
    /// Its `SELECT`.
    pub select: String,
}

/// All tables and views, as of some snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The snapshot of the last change, so that equal versions mean equal catalogs.
    pub version: Snapshot,
    /// The tables.
    pub tables: BTreeMap<TableId, Arc<Table>>,
    /// The materialized views.
    pub views: BTreeMap<ViewId, Arc<View>>,
    /// The plain views, by name.
    pub plain_views: BTreeMap<String, Arc<PlainView>>,
}

impl Catalog {
    /// The table with this name.
    pub fn table(&self, name: &str) -> Result<&Arc<Table>> {
        let found = self.tables.values().find(|table| table.spec.name == name);
        found.ok_or_else(|| Error::new(Code::UnknownTable, format!("there is no table {name:?}")))
    }

    /// The view with this name, if there is one.
    pub fn view(&self, name: &str) -> Option<&Arc<View>> {
        self.views.values().find(|view| view.name == name)
    }

    /// Whether a table or a view has this name.
    pub fn has_name(&self, name: &str) -> bool {
        self.table(name).is_ok() || self.view(name).is_some() || self.plain_views.contains_key(name)
    }

    /// The views over one table.
    pub fn views_of(&self, table: TableId) -> impl Iterator<Item = &Arc<View>> {
        self.views.values().filter(move |view| view.table == table)
    }
}
