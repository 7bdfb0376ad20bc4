//! The checkpoint of format 3, which is converted when a replica first starts on one.
//!
//! Postcard stores fields by position, so these copies of the old types must never change. They name
//! today's types where those are still laid out as they were. Whoever changes such a type first
//! copies it here; the test of the golden folders fails otherwise.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    self as model, Alteration, Hidden, Layout, Loss, NodeId, PartitionId, PlainView, Predicate,
    RetentionWatermark, Snapshot, Span, TableId, TableSpec, Token, TokenHash, Uncommitted, View,
    ViewId, WriterId,
};

use crate::{
    consensus::{LogId, Membership},
    rules::{self, Answer, Homes, Offsets, ShardStatus, Stamps, TableSeals},
};

/// The generation of a checkpoint's index, and its head.
pub(super) fn head(bytes: &[u8]) -> model::Result<(u64, super::Head)> {
    let (generation, applied, membership, state): (u64, Option<LogId>, Arc<Membership>, State) =
        super::frame::value(bytes)?;
    Ok((generation, super::Head { applied, membership, state: state.into() }))
}

#[derive(Deserialize)]
struct State {
    catalog: Catalog,
    layout: Arc<Layout>,
    stamps: Arc<Stamps>,
    fences: Fences,
    tokens: Arc<BTreeMap<TokenHash, Token>>,
    shards: BTreeMap<TableId, Arc<BTreeMap<PartitionId, ShardStatus>>>,
    homes: BTreeMap<TableId, Homes>,
    last_discard: Snapshot,
    names_made: u32,
    retired: Arc<BTreeSet<NodeId>>,
    answers: Arc<VecDeque<Answer>>,
    forgotten: Snapshot,
    seals: BTreeMap<TableId, Arc<TableSeals>>,
    offsets: BTreeMap<TableId, Offsets>,
    removals: BTreeMap<TableId, Removals>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Catalog {
    pub version: Snapshot,
    pub tables: BTreeMap<TableId, Table>,
    pub views: BTreeMap<ViewId, Arc<View>>,
    pub plain_views: BTreeMap<String, Arc<PlainView>>,
    /// Always empty on disk.
    pub uncommitted: BTreeMap<TableId, Arc<Uncommitted>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Table {
    pub id: TableId,
    pub created: Snapshot,
    pub spec: TableSpec,
    pub watermark: RetentionWatermark,
    pub losses: Vec<Arc<Loss>>,
    pub history: History,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct History {
    alterations: Vec<Arc<Alteration>>,
    absences: Vec<Span>,
    retention_set_micros: Option<i64>,
    hidden: Option<Arc<Hidden>>,
}

#[derive(Deserialize)]
struct Fences {
    version: Snapshot,
    newest: WriterId,
    open: BTreeMap<WriterId, (NodeId, u64)>,
}

#[derive(Deserialize)]
struct Removals {
    version: Snapshot,
    deletions: Vec<Deletion>,
    truncated: Snapshot,
    tombstones_after: Option<Snapshot>,
    scheduled: Option<(Snapshot, i64)>,
    erasing: Snapshot,
    erasing_since: Snapshot,
    erased: Snapshot,
    forgotten_at: Option<Snapshot>,
    lingering_after: Option<Snapshot>,
}

#[derive(Deserialize)]
struct Deletion {
    snapshot: Snapshot,
    predicate: Option<Predicate>,
}

fn converted<Old, New: From<Old>>(old: BTreeMap<TableId, Old>) -> BTreeMap<TableId, Arc<New>> {
    old.into_iter().map(|(table, old)| (table, Arc::new(old.into()))).collect()
}

impl From<State> for rules::State {
    fn from(old: State) -> Self {
        Self {
            catalog: Arc::new(old.catalog.into()),
            layout: old.layout,
            stamps: old.stamps,
            fences: rules::Fences::plain(old.fences.version, old.fences.newest, old.fences.open)
                .into(),
            tokens: old.tokens,
            shards: old.shards,
            homes: old.homes,
            last_discard: old.last_discard,
            names_made: old.names_made,
            retired: old.retired,
            answers: old.answers,
            forgotten: old.forgotten,
            seals: old.seals,
            offsets: old.offsets,
            removals: converted(old.removals),
            ..Self::default()
        }
    }
}

impl From<Catalog> for model::Catalog {
    fn from(old: Catalog) -> Self {
        Self {
            version: old.version,
            last_ddl: old.version,
            tables: converted(old.tables),
            views: old.views,
            plain_views: old.plain_views,
            ..Self::default()
        }
    }
}

impl From<Table> for model::Table {
    fn from(old: Table) -> Self {
        Self {
            watermark: old.watermark,
            limit: old.watermark,
            losses: old.losses,
            history: old.history.into(),
            ..Self::new(old.id, old.created, old.spec)
        }
    }
}

impl From<History> for model::History {
    fn from(old: History) -> Self {
        Self {
            alterations: old.alterations,
            absences: old.absences,
            hidden: old.hidden,
            drop_number: 0,
        }
    }
}

impl From<Removals> for model::Removals {
    fn from(old: Removals) -> Self {
        Self {
            version: old.version,
            deletions: old.deletions.into_iter().map(|it| Arc::new(it.into())).collect(),
            truncated: old.truncated,
            tombstones_after: old.tombstones_after,
            scheduled: old.scheduled,
            erasing: old.erasing,
            erasing_since: old.erasing_since,
            erased: old.erased,
            forgotten_at: old.forgotten_at,
            log_erasing: old.forgotten_at,
            lingering_after: old.lingering_after,
        }
    }
}

impl From<Deletion> for model::Deletion {
    fn from(old: Deletion) -> Self {
        Self { snapshot: old.snapshot, through: old.snapshot.previous(), predicate: old.predicate }
    }
}
