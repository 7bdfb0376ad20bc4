//! The commands of the log. Each becomes one of today's that has the same outcome.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::Deserialize;
use tallyfold_ledger::{
    IdentitySet,
    rules::{
        self, Advance, Anchor, Appeal, Clause, Closing, ErasureStep, LossTtlBuckets, Resealing,
        Split, Step, Stream, TimelineId,
    },
};
use tallyfold_model::{
    Attempt, Layout, Member, NodeId, PartitionId, RetentionWatermark, Shard, Snapshot, TableId,
    TableSpec, Token, TokenHash, Tombstone, ViewId, WriterId,
};

use super::{
    Loss,
    entry::{Commit, Entry},
};

/// It has no effect, but its entry still counts as one with commands, as nodes may have seen it.
pub const NOTHING: rules::Command = rules::Command::UnlessRevokedSince(EVERYTHING);
/// A sender that claims to have seen everything passes each check of what it has seen.
pub const EVERYTHING: Snapshot = Snapshot(u64::MAX);

#[derive(Deserialize)]
pub enum Command {
    Commit(Commit),
    FenceBelow(Attempt),
    FenceWriter(WriterId),
    Found(Arc<Layout>),
    Expire(TableId, i64),
    Once { nonce: u64, basis: Snapshot, change: Change },
    Claim { table: TableId, stream: Stream, seq: u64, rows: u32 },
    CheckedCommit { commit: Commit, checked: Snapshot },
    Close(Closing),
    Seal(Shard, Snapshot),
    CommitWith { commit: Commit, checked: Snapshot, clause: Clause },
    Advance(Advance),
    Purge(TableId, i64),
    Retract(Retraction),
    Replace { commit: Commit, checked: Snapshot, retraction: Retraction },
    Erase(TableId, ErasureStep),
    Upgrade,
    Anchor(Anchor),
    TimelineId(TimelineId),
    Appeal(Appeal),
    FenceAround(Attempt, BTreeSet<u64>),
    Reseal(Resealing),
    KeepTaken(TableId, IdentitySet),
    Split(Split),
    UnlessRevokedSince(Snapshot),
    SplitWithLosses(Split, LossTtlBuckets),
}

#[derive(Deserialize)]
pub enum Change {
    CreateTable { spec: TableSpec, watermark: RetentionWatermark, _if_not_exists: bool },
    DropTable(TableId),
    CreateView { name: String, table: TableId, select: String, _if_not_exists: bool },
    DropView(ViewId),
    AddToken(TokenHash, Token),
    RevokeToken(String),
    OpenWriter(NodeId),
    Join(Member),
    Retire(NodeId),
    Remove(NodeId),
    AddPartition { partition: PartitionId, replicas: Vec<NodeId> },
    Replace { partition: PartitionId, epoch: Snapshot, from: Option<NodeId>, to: Option<NodeId> },
    Release { partition: PartitionId, epoch: Snapshot, node: NodeId },
    Transact { steps: Vec<Step>, staged: Staged, now_micros: Option<i64> },
    GiveUp { table: TableId, known: usize, losses: Vec<Loss> },
    ReserveTable { spec: TableSpec, now_micros: i64 },
    CorrectTime { correction_micros: i64 },
    RetireIfSpare(NodeId),
    Move { node: NodeId, peer: String },
    ReplaceWriter { node: NodeId, seen: Option<WriterId> },
    CheckedGiveUp { table: TableId, known: usize, losses: Vec<Loss>, checked: Snapshot },
    ReserveTableWithin { spec: TableSpec, now_micros: i64, catalog_bytes: u64 },
    CheckedMove { node: NodeId, peer: String, seen: Snapshot },
}

#[derive(Deserialize)]
pub struct Retraction {
    pub shard: Shard,
    tombstone: Entry,
    pub checked: Snapshot,
}

#[derive(Deserialize)]
pub struct Staged {
    reserved: BTreeMap<TableId, TableId>,
    commits: Vec<Commit>,
}

impl From<Command> for rules::Command {
    fn from(old: Command) -> Self {
        match old {
            Command::Commit(commit) => {
                Self::CheckedCommit { commit: commit.into(), checked: Snapshot::EMPTY }
            }
            Command::FenceBelow(attempt) => Self::FenceAround(attempt, BTreeSet::new()),
            Command::FenceWriter(writer) => Self::FenceWriter(writer),
            Command::Found(layout) => Self::Found(layout),
            Command::Expire(table, now) => Self::Expire(table, now),
            Command::Once { nonce, basis, change } => {
                Self::Once { nonce, basis, change: change.into() }
            }
            Command::Claim { table, stream, seq, rows } => Self::Claim { table, stream, seq, rows },
            Command::CheckedCommit { commit, checked } => {
                Self::CheckedCommit { commit: commit.into(), checked }
            }
            // An epoch keeps its old digest, timeline and manifest until the whole log has been replayed.
            Command::Close(closing) => Self::Close(closing),
            Command::Reseal(resealing) => Self::Reseal(resealing),
            Command::Seal(shard, through) => Self::Seal(shard, through),
            Command::CommitWith { commit, checked, clause } => {
                Self::CommitWith { commit: commit.into(), checked, clause }
            }
            Command::Advance(advance) => Self::Advance(advance),
            Command::Purge(table, now) => Self::Purge(table, now),
            Command::Retract(retraction) => Self::Retract(retraction.into()),
            Command::Replace { commit, checked, retraction } => {
                Self::Replace { commit: commit.into(), checked, retraction: retraction.into() }
            }
            Command::Erase(table, step) => Self::Erase(table, step),
            Command::Upgrade => NOTHING,
            Command::Anchor(anchor) => Self::Anchor(anchor),
            Command::TimelineId(id) => Self::TimelineId(id),
            Command::Appeal(appeal) => Self::Appeal(appeal),
            Command::FenceAround(attempt, spared) => Self::FenceAround(attempt, spared),
            Command::KeepTaken(table, identities) => Self::KeepTaken(table, identities),
            Command::Split(split) => Self::SplitWithLosses(split, LossTtlBuckets::new()),
            Command::UnlessRevokedSince(known) => Self::UnlessRevokedSince(known),
            Command::SplitWithLosses(split, losses) => Self::SplitWithLosses(split, losses),
        }
    }
}

impl From<Change> for rules::Change {
    fn from(old: Change) -> Self {
        // Release 0.1 had no transactions. The rules of format 3 go by no name in a drop.
        let only = |step, now_micros| Self::Transact {
            steps: vec![step],
            staged: Default::default(),
            now_micros,
        };
        match old {
            Change::CreateTable { spec, watermark, .. } => {
                let now_micros = spec.retention.map(|retention| watermark.due(retention));
                only(Step::CreateTable(spec), now_micros)
            }
            Change::DropTable(id) => only(Step::DropTable { id, name: String::new() }, None),
            Change::CreateView { name, table, select, .. } => {
                only(Step::CreateView { name, table, alterations: 0, select }, None)
            }
            Change::DropView(id) => only(Step::DropView { id, name: String::new() }, None),
            Change::AddToken(hash, token) => Self::AddToken(hash, token),
            Change::RevokeToken(name) => Self::RevokeToken(name),
            Change::OpenWriter(node) => {
                Self::ReplaceWriter { node, seen: Some(WriterId(u64::MAX)) }
            }
            Change::Join(member) => Self::Join(member),
            Change::Retire(node) => Self::Retire(node),
            Change::Remove(node) => Self::Remove(node),
            Change::AddPartition { partition, replicas } => {
                Self::AddPartition { partition, replicas }
            }
            Change::Replace { partition, epoch, from, to } => {
                Self::Replace { partition, epoch, from, to }
            }
            Change::Release { partition, epoch, node } => Self::Release { partition, epoch, node },
            Change::Transact { steps, staged, now_micros } => {
                Self::Transact { steps, staged: staged.into(), now_micros }
            }
            Change::GiveUp { table, known, losses } => {
                Change::CheckedGiveUp { table, known, losses, checked: EVERYTHING }.into()
            }
            Change::ReserveTable { spec, now_micros } => {
                Self::ReserveTableWithin { spec, now_micros, catalog_bytes: u64::MAX }
            }
            Change::CorrectTime { correction_micros } => Self::CorrectTime { correction_micros },
            Change::RetireIfSpare(node) => Self::RetireIfSpare(node),
            Change::Move { node, peer } => Self::CheckedMove { node, peer, seen: EVERYTHING },
            Change::ReplaceWriter { node, seen } => Self::ReplaceWriter { node, seen },
            Change::CheckedGiveUp { table, known, losses, checked } => {
                let losses = losses.into_iter().map(Into::into).collect();
                Self::CheckedGiveUp { table, known, losses, checked }
            }
            Change::ReserveTableWithin { spec, now_micros, catalog_bytes } => {
                Self::ReserveTableWithin { spec, now_micros, catalog_bytes }
            }
            Change::CheckedMove { node, peer, seen } => Self::CheckedMove { node, peer, seen },
        }
    }
}

impl From<Retraction> for rules::Retraction {
    fn from(Retraction { shard, tombstone, checked }: Retraction) -> Self {
        Self { shard, tombstone: Tombstone(tombstone.into()), checked }
    }
}

impl From<Staged> for rules::Staged {
    fn from(Staged { reserved, commits }: Staged) -> Self {
        Self { reserved, commits: commits.into_iter().map(Into::into).collect() }
    }
}
