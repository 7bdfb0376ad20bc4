//! The state in a checkpoint.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use serde::Deserialize;
use tallyfold_ledger::{
    IdentitySet,
    rules::{self, Answer, Clock, Fences, Homes, Offsets, Stamps, TableSeals, TimelineHistory},
};
use tallyfold_model::{Layout, NodeId, PartitionId, Removals, Snapshot, TableId, Token, TokenHash};

use super::{Catalog, ShardStatus, owner_of_tombstones};

#[derive(Default, Deserialize)]
pub struct State {
    pub catalog: Catalog,
    pub layout: Arc<Layout>,
    pub stamps: Arc<Stamps>,
    pub fences: Arc<Fences>,
    pub tokens: Arc<BTreeMap<TokenHash, Token>>,
    pub shards: BTreeMap<TableId, Arc<BTreeMap<PartitionId, ShardStatus>>>,
    pub homes: BTreeMap<TableId, Homes>,
    pub last_discard: Snapshot,
    pub names_made: u32,
    pub retired: Arc<BTreeSet<NodeId>>,
    pub answers: Arc<VecDeque<Answer>>,
    pub forgotten: Snapshot,
    pub seals: BTreeMap<TableId, Arc<TableSeals>>,
    pub offsets: BTreeMap<TableId, Offsets>,
    pub removals: BTreeMap<TableId, Arc<Removals>>,
    pub truncations: BTreeMap<TableId, Arc<BTreeSet<Snapshot>>>,
    pub kept_taken: BTreeMap<TableId, Arc<IdentitySet>>,
    /// Whether the rules of format 3 have ended.
    pub is_upgraded: bool,
    pub last_revocation: Snapshot,
    pub clock: Option<Arc<Clock>>,
    pub timeline_ids: TimelineHistory,
    pub last_split: Snapshot,
}

impl From<State> for rules::State {
    fn from(mut old: State) -> Self {
        // The tombstones that format 3 has sealed become records again.
        old.seals.retain(|&table, _| owner_of_tombstones(table).is_none());
        let statuses = |table, old: &BTreeMap<PartitionId, ShardStatus>| {
            let convert = |status: ShardStatus| match owner_of_tombstones(table) {
                Some(_) => status.without_keys().into(),
                None => status.into(),
            };
            old.iter().map(|(&partition, status)| (partition, convert(status.clone()))).collect()
        };
        let (mut shards, mut retracted) = (BTreeMap::new(), rules::Retracted::default());
        for (&id, old) in &old.shards {
            match owner_of_tombstones(id) {
                Some(table) => retracted.0.insert(table, Arc::new(statuses(id, old))),
                None => shards.insert(id, Arc::new(statuses(id, old))),
            };
        }
        Self {
            catalog: Arc::new(old.catalog.into()),
            layout: old.layout,
            stamps: old.stamps,
            fences: old.fences,
            tokens: old.tokens,
            shards,
            retracted,
            homes: old.homes,
            last_discard: old.last_discard,
            names_made: old.names_made,
            retired: old.retired,
            answers: old.answers,
            forgotten: old.forgotten,
            seals: old.seals,
            offsets: old.offsets,
            removals: old.removals,
            truncations: old.truncations,
            kept_taken: old.kept_taken,
            last_revocation: old.last_revocation,
            clock: old.clock,
            timeline_ids: old.timeline_ids,
            last_split: old.last_split,
        }
    }
}
