//! The tables and views.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::Deserialize;
use tallyfold_model::{
    self as model, Column, History, NameHistory, Placement, RetentionWatermark, Snapshot, TableId,
    View, ViewId,
};

use super::Loss;

#[derive(Default, Deserialize)]
pub struct Catalog {
    pub version: Snapshot,
    pub last_ddl: Snapshot,
    pub names: Arc<NameHistory>,
    pub tables: BTreeMap<TableId, Table>,
    pub views: BTreeMap<ViewId, Arc<View>>,
    pub plain_views: BTreeMap<String, PlainView>,
    /// Always empty on disk.
    pub _uncommitted: BTreeMap<TableId, ()>,
}

#[derive(Deserialize)]
pub struct PlainView {
    pub id: ViewId,
    select: String,
}

#[derive(Deserialize)]
pub struct Table {
    pub id: TableId,
    pub created: Snapshot,
    pub spec: TableSpec,
    pub watermark: RetentionWatermark,
    pub limit: RetentionWatermark,
    pub losses: Vec<Loss>,
    pub history: History,
}

#[derive(Deserialize)]
pub struct TableSpec {
    name: String,
    columns: Vec<Column>,
    time_column: Option<usize>,
    cluster_by: Option<usize>,
    pub retention: Option<Duration>,
    placement: Placement,
}

impl From<TableSpec> for model::TableSpec {
    fn from(old: TableSpec) -> Self {
        let TableSpec { name, columns, time_column, cluster_by, retention, placement } = old;
        Self { time_column, cluster_by, retention, placement, ..Self::plain(name, columns) }
    }
}

impl From<Catalog> for model::Catalog {
    fn from(old: Catalog) -> Self {
        let Catalog { version, last_ddl, names, tables, views, plain_views, .. } = old;
        let tables = tables.into_iter().map(|(id, table)| (id, Arc::new(table.into()))).collect();
        let plain =
            |(name, PlainView { id, select })| (name, model::PlainView::new(id, select).into());
        let plain_views = plain_views.into_iter().map(plain).collect();
        Self { version, last_ddl, names, tables, views, plain_views, ..Self::default() }
    }
}

impl From<Table> for model::Table {
    fn from(Table { id, created, spec, watermark, limit, losses, history }: Table) -> Self {
        let losses = losses.into_iter().map(Into::into).collect();
        Self { watermark, limit, losses, history, ..Self::new(id, created, spec.into()) }
    }
}
