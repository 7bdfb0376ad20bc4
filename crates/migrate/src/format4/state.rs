//! The state in a checkpoint.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use serde::Deserialize;
use tallyfold_ledger::{
    IdentitySet,
    rules::{self, Answer, Clock, Fences, Offsets, Stamps, TableSeals, TimelineHistory},
};
use tallyfold_model::{NodeId, PartitionId, Snapshot, TableId, Token, TokenHash, Version};

use super::{Catalog, Homes, Layout, ShardStatus, owner_of_tombstones};

#[derive(Default, Deserialize)]
pub struct State {
    pub catalog: Catalog,
    pub layout: Layout,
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
    pub removals: BTreeMap<TableId, super::removals::Removals>,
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
        let (mut shards, mut retracted) = (rules::Tallies::default(), rules::Tallies::default());
        for (&id, old) in &old.shards {
            match owner_of_tombstones(id) {
                Some(table) => retracted.0.insert(table, Arc::new(statuses(id, old))),
                None => shards.0.insert(id, Arc::new(statuses(id, old))),
            };
        }
        let layout = Arc::<tallyfold_model::Layout>::from(old.layout);
        let homes = old.homes.into_iter().map(|(id, old)| (id, old.convert(&layout))).collect();
        let mut state = Self {
            definitions: rules::Definitions {
                catalog: Arc::new(old.catalog.into()),
                names_made: old.names_made,
            },
            membership: rules::Membership {
                layout,
                stamps: old.stamps,
                retired: old.retired,
                version: rules::ClusterVersion::at(Version::FIRST),
            },
            fences: old.fences,
            tokens: rules::Tokens { by_hash: old.tokens, last_revocation: old.last_revocation },
            shards,
            retracted,
            homes,
            ownership: rules::Ownership::default(),
            seals: rules::Sealing(old.seals),
            offsets: rules::ProducerOffsets(old.offsets),
            removals: rules::RemovalHistory {
                by_table: old
                    .removals
                    .into_iter()
                    .map(|(id, old)| (id, Arc::new(old.into())))
                    .collect(),
                truncations: old.truncations,
                gaps: BTreeMap::new(),
            },
            future_rows: BTreeMap::new(),
            locks: Arc::default(),
            answers: rules::Answers { latest: old.answers, forgotten: old.forgotten },
            time: rules::Timekeeper { clock: old.clock },
            timeline_ids: old.timeline_ids,
            kept_taken: old.kept_taken,
            last_discard: old.last_discard,
            last_split: old.last_split,
            extension: rules::Extension::default(),
        };
        // Nothing says what the removals so far have taken, so their erasure bars every earlier snapshot.
        for table in Vec::from_iter(state.removals.by_table.keys().copied()) {
            let rows = tallyfold_model::ZoneMap::EVERYTHING;
            let gap = rules::Gap::new(Snapshot::EMPTY, state.last_removal(table), rows);
            state.removals.note_gap(table, rules::Gap { first_removed: Snapshot::EMPTY, ..gap });
        }
        state
    }
}
