//! The whole state, and the rules that change several of its parts in one step.

pub(super) mod admit;
mod apply;
mod commit;
mod erase;
mod expire;
mod extension;
mod floor;
mod fold;
mod give_up;
mod lock;
mod retract;
mod survey;
mod transact;

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Result, Shard, Snapshot, TableId};

pub use self::{extension::Extension, fold::FoldedExpiry};
use super::{
    answers::Answers,
    catalog::Definitions,
    claims::Ownership,
    clock::Timekeeper,
    epochs::Sealing,
    fences::Fences,
    future_rows::FutureRows,
    homes::Homes,
    locks::Locks,
    membership::Membership,
    offsets::ProducerOffsets,
    refusals::dropped,
    removals::RemovalHistory,
    tallies::{ShardStatus, Tallies},
    timeline_ids::TimelineHistory,
    tokens::Tokens,
};
use crate::IdentitySet;

/// All that the ledger knows, apart from its records of single batches. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct State {
    pub definitions: Definitions,
    pub membership: Membership,
    pub fences: Arc<Fences>,
    pub tokens: Tokens,
    /// The tallies of each shard's batches.
    pub shards: Tallies,
    /// Those of its retracted batches, which expire with them.
    pub retracted: Tallies,
    pub homes: BTreeMap<TableId, Homes>,
    pub ownership: Ownership,
    pub seals: Sealing,
    pub offsets: ProducerOffsets,
    pub removals: RemovalHistory,
    pub future_rows: BTreeMap<TableId, Arc<FutureRows>>,
    pub locks: Arc<Locks>,
    pub answers: Answers,
    pub time: Timekeeper,
    pub timeline_ids: TimelineHistory,
    /// The identities in each restored table of batches that had lost rows before the backup. Such
    /// an identity is not free once its batch is given up.
    pub kept_taken: BTreeMap<TableId, Arc<IdentitySet>>,
    /// The last snapshot that made records useless, by a drop, an expiry or a seal.
    pub last_discard: Snapshot,
    /// The last snapshot at which TTL buckets were [split](super::Split).
    pub last_split: Snapshot,
    /// What version 11 has added.
    #[serde(with = "tallyfold_model::since_v12::or_skipped")]
    pub extension: Extension,
}

impl State {
    /// About how many batches are in no closed epoch.
    pub fn open_batches(&self) -> u64 {
        let open = self.shards.0.iter().flat_map(|(&table, statuses)| {
            statuses.values().map(move |status| {
                let closed =
                    self.seals.of(Shard { table, partition: status.partition }).closed_batches;
                status.batches_ever().saturating_sub(closed).min(status.batches)
            })
        });
        open.sum()
    }

    /// The newest status of each of a table's shards that has ever held anything.
    pub fn statuses(&self, table: TableId) -> Result<impl Iterator<Item = &ShardStatus>> {
        self.definitions.table(table).ok_or_else(|| dropped(table))?;
        Ok(self.shards.in_table(table))
    }
}
