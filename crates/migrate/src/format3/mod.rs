//! The checkpoint of commit 516628f, and the rules of its ledger. All else that it stored is read as format 4.

mod conditions;
pub mod names;
pub mod rules;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use serde::Deserialize;
use tallyfold_ledger::rules::{Answer, Offsets, Stamps, TableSeals};
use tallyfold_model::{
    self as model, Alteration, Hidden, NodeId, PartitionId, RetentionWatermark, Snapshot, Span,
    TableId, Token, TokenHash, View, ViewId, WriterId,
};

use crate::format4::{self, Homes, Layout, Loss, ShardStatus, TableSpec};

#[derive(Deserialize)]
pub struct State {
    pub catalog: Catalog,
    pub core: Core,
    pub seals: BTreeMap<TableId, Arc<TableSeals>>,
    pub offsets: BTreeMap<TableId, Offsets>,
    pub removals: BTreeMap<TableId, Removals>,
}

/// The fields that release 0.1 had too.
#[derive(Deserialize)]
pub struct Core {
    layout: Layout,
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
}

#[derive(Default, Deserialize)]
pub struct Catalog {
    pub version: Snapshot,
    pub tables: BTreeMap<TableId, Table>,
    pub views: BTreeMap<ViewId, Arc<View>>,
    pub plain_views: BTreeMap<String, format4::PlainView>,
    /// Always empty on disk.
    pub _uncommitted: BTreeMap<TableId, ()>,
}

#[derive(Deserialize)]
pub struct Table {
    pub id: TableId,
    pub created: Snapshot,
    pub spec: TableSpec,
    pub watermark: RetentionWatermark,
    pub losses: Vec<Loss>,
    pub history: History,
}

#[derive(Default, Deserialize)]
pub struct History {
    alterations: Vec<Arc<Alteration>>,
    absences: Vec<Span>,
    _retention_set_micros: Option<i64>,
    hidden: Option<Arc<Hidden>>,
}

#[derive(Deserialize)]
struct Fences {
    version: Snapshot,
    newest: WriterId,
    open: BTreeMap<WriterId, (NodeId, u64)>,
}

#[derive(Deserialize)]
pub struct Removals {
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
    predicate: Option<format4::removals::Predicate>,
}

impl From<State> for format4::State {
    fn from(State { catalog, core: old, seals, offsets, removals }: State) -> Self {
        Self {
            catalog: catalog.into(),
            layout: old.layout,
            stamps: old.stamps,
            fences: tallyfold_ledger::Fences::plain(
                old.fences.version,
                old.fences.newest,
                old.fences.open,
            )
            .into(),
            tokens: old.tokens,
            shards: old.shards,
            homes: old.homes,
            last_discard: old.last_discard,
            names_made: old.names_made,
            retired: old.retired,
            answers: old.answers,
            forgotten: old.forgotten,
            seals,
            offsets,
            removals: removals.into_iter().map(|(id, old)| (id, old.into())).collect(),
            ..Self::default()
        }
    }
}

impl From<Catalog> for format4::Catalog {
    fn from(old: Catalog) -> Self {
        Self {
            version: old.version,
            last_ddl: old.version,
            tables: old.tables.into_iter().map(|(id, old)| (id, old.into())).collect(),
            views: old.views,
            plain_views: old.plain_views,
            ..Self::default()
        }
    }
}

impl From<Table> for format4::Table {
    fn from(old: Table) -> Self {
        Self {
            watermark: old.watermark,
            limit: old.watermark,
            losses: old.losses,
            history: old.history.into(),
            id: old.id,
            created: old.created,
            spec: old.spec,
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

impl From<Removals> for format4::removals::Removals {
    fn from(old: Removals) -> Self {
        Self {
            version: old.version,
            deletions: old.deletions.into_iter().map(Into::into).collect(),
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

impl From<Deletion> for format4::removals::Deletion {
    fn from(mut old: Deletion) -> Self {
        old.predicate.iter_mut().for_each(|it| conditions::renumber(&mut it.fragment));
        Self { snapshot: old.snapshot, through: old.snapshot.previous(), predicate: old.predicate }
    }
}
