//! The commands of the log. Each becomes one of today's that has the same outcome.

use std::collections::BTreeMap;

use serde::Deserialize;
use tallyfold_ledger::{
    IdentitySet,
    rules::{
        self, Advance, Anchor, Appeal, Clause, Closing, ErasureStep, LossTtlBuckets, Resealing,
        Stream, TimelineId, TtlBuckets,
    },
};
use tallyfold_model::{
    Attempt, Catalog, Member, NodeId, PartitionId, Regions, RetentionWatermark, Shard, Snapshot,
    TableId, Token, TokenHash, Version, ViewId, WriterId,
};

use super::{
    Layout, Loss, TableSpec,
    entry::{Commit, Entry},
    owner_of_tombstones,
    step::Step,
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
    Found(Layout),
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
    FenceAround(Attempt, Vec<u64>),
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

impl Command {
    /// Today's form, given the catalog from before its entry of the log.
    pub fn convert(self, catalog: &Catalog) -> rules::Command {
        match self {
            Self::Commit(commit) => {
                rules::Command::CheckedCommit { parts: commit.into(), checked: Snapshot::EMPTY }
            }
            Self::FenceBelow(attempt) => {
                rules::Command::FenceAround(attempt, rules::Spared::default())
            }
            Self::FenceWriter(writer) => rules::Command::FenceWriter(writer),
            Self::Found(layout) => rules::Command::Found(layout.into(), Version::FIRST),
            Self::Expire(table, now) => rules::Command::Expire(table, now),
            Self::Once { nonce, basis, change } => {
                rules::Command::Once { nonce, basis, change: change.convert(catalog) }
            }
            Self::Claim { table, stream, seq, rows } => {
                // No node has this id, so the claim prefers no site, as it did not then.
                let nowhere = NodeId(u32::MAX);
                rules::Command::Claim(
                    table,
                    rules::HomeRequest::of_stream(stream, seq, rows, nowhere),
                )
            }
            Self::CheckedCommit { commit, checked } => {
                rules::Command::CheckedCommit { parts: commit.into(), checked }
            }
            // An epoch keeps its old digest, timeline and manifest until the whole log has been replayed.
            Self::Close(closing) => rules::Command::Close(closing),
            Self::Reseal(resealing) => rules::Command::Reseal(resealing),
            Self::Seal(shard, through) => rules::Command::Seal(shard, through),
            Self::CommitWith { commit, checked, clause } => {
                rules::Command::CommitWith { parts: commit.into(), checked, clause }
            }
            Self::Advance(advance) => rules::Command::Advance(advance),
            Self::Purge(table, now) => rules::Command::Purge(table, now),
            Self::Retract(retraction) => rules::Command::Retract(vec![retraction.into()]),
            Self::Replace { commit, checked, retraction } => rules::Command::Replace {
                parts: commit.into(),
                checked,
                retractions: vec![retraction.into()],
            },
            Self::Erase(table, step) => rules::Command::Erase(table, step),
            Self::Upgrade => NOTHING,
            Self::Anchor(anchor) => rules::Command::Anchor(anchor),
            Self::TimelineId(id) => rules::Command::TimelineId(id),
            Self::Appeal(appeal) => rules::Command::Appeal(appeal),
            Self::FenceAround(attempt, spared) => {
                let spared =
                    rules::Spared { staged: spared.into_iter().collect(), slow: [].into() };
                rules::Command::FenceAround(attempt, spared)
            }
            Self::KeepTaken(table, identities) => rules::Command::KeepTaken(table, identities),
            Self::Split(split) => {
                rules::Command::SplitWithLosses(split.into(), LossTtlBuckets::new())
            }
            Self::UnlessRevokedSince(known) => rules::Command::UnlessRevokedSince(known),
            Self::SplitWithLosses(split, losses) => {
                rules::Command::SplitWithLosses(split.into(), losses)
            }
        }
    }
}

impl Change {
    /// Today's form, given the catalog from before its entry of the log.
    pub fn convert(self, catalog: &Catalog) -> rules::Change {
        // Release 0.1 had no transactions. The rules of format 3 go by no name in a drop.
        let only = |step: Step, now_micros| rules::Change::Transact {
            steps: vec![step.into()],
            staged: Default::default(),
            now_micros,
        };
        match self {
            Self::CreateTable { spec, watermark, .. } => {
                let now_micros = spec.retention.map(|retention| watermark.due(retention));
                only(Step::CreateTable(spec), now_micros)
            }
            Self::DropTable(id) => only(Step::DropTable { id, name: String::new() }, None),
            Self::CreateView { name, table, select, .. } => {
                only(Step::CreateView { name, table, alterations: 0, select }, None)
            }
            Self::DropView(id) => only(Step::DropView { id, name: String::new() }, None),
            Self::AddToken(hash, token) => {
                rules::Change::Token(rules::TokenChange::Add(hash, token))
            }
            Self::RevokeToken(name) => rules::Change::Token(rules::TokenChange::Revoke(name)),
            Self::OpenWriter(node) => {
                rules::Change::ReplaceWriter { node, seen: Some(WriterId(u64::MAX)) }
            }
            Self::Join(member) => rules::Change::Membership(rules::MembershipChange::Join(
                member,
                Regions::DEFAULT.into(),
            )),
            Self::Retire(node) => rules::Change::Membership(rules::MembershipChange::Retire(node)),
            Self::Remove(node) => rules::Change::Membership(rules::MembershipChange::Remove(node)),
            Self::AddPartition { partition, replicas } => {
                rules::Change::Membership(rules::MembershipChange::AddPartition {
                    partition,
                    replicas,
                })
            }
            Self::Replace { partition, epoch, from, to } => {
                rules::Change::Membership(rules::MembershipChange::Replace {
                    partition,
                    epoch,
                    from,
                    to,
                })
            }
            Self::Release { partition, epoch, node } => {
                rules::Change::Membership(rules::MembershipChange::Release {
                    partition,
                    epoch,
                    node,
                })
            }
            Self::Transact { steps, staged, now_micros } => {
                let steps = steps.into_iter().map(Into::into).collect();
                rules::Change::Transact { steps, staged: staged.into(), now_micros }
            }
            Self::GiveUp { table, known, losses } => {
                Self::CheckedGiveUp { table, known, losses, checked: EVERYTHING }.convert(catalog)
            }
            Self::ReserveTable { spec, now_micros } => rules::Change::ReserveTableWithin {
                spec: spec.into(),
                now_micros,
                catalog_bytes: u64::MAX,
            },
            Self::CorrectTime { correction_micros } => {
                rules::Change::CorrectTime { correction_micros }
            }
            Self::RetireIfSpare(node) => {
                rules::Change::Membership(rules::MembershipChange::RetireIfSpare(node))
            }
            Self::Move { node, peer } => rules::Change::Membership(rules::MembershipChange::Move {
                node,
                peer,
                seen: EVERYTHING,
            }),
            Self::ReplaceWriter { node, seen } => rules::Change::ReplaceWriter { node, seen },
            Self::CheckedGiveUp { table, known, losses, checked } => {
                let losses = losses.into_iter().map(Into::into).collect();
                // The sender named the losses that it knew by their number.
                let all = catalog.tables.get(&table).into_iter().flat_map(|it| &it.losses);
                let last_loss = all.take(known).last().map(|loss| loss.snapshot());
                rules::Change::CheckedGiveUp { table, last_loss, losses, checked }
            }
            Self::ReserveTableWithin { spec, now_micros, catalog_bytes } => {
                rules::Change::ReserveTableWithin { spec: spec.into(), now_micros, catalog_bytes }
            }
            Self::CheckedMove { node, peer, seen } => {
                rules::Change::Membership(rules::MembershipChange::Move { node, peer, seen })
            }
        }
    }
}

impl From<Retraction> for rules::Retraction {
    fn from(Retraction { shard, tombstone, .. }: Retraction) -> Self {
        Self::new(shard, tombstone.into())
    }
}

impl From<Staged> for rules::Staged {
    fn from(Staged { reserved, commits }: Staged) -> Self {
        Self { reserved, commits: commits.into_iter().map(Into::into).collect() }
    }
}

#[derive(Deserialize)]
pub struct Split {
    table: TableId,
    basis: Snapshot,
    /// Those of tombstones are among them, under the ids that tombstones had.
    shards: Vec<(Shard, TtlBuckets, TtlBuckets)>,
}

impl From<Split> for rules::Split {
    fn from(Split { table, basis, mut shards }: Split) -> Self {
        let retracted =
            shards.extract_if(.., |(shard, ..)| owner_of_tombstones(shard.table).is_some());
        let retracted =
            retracted.map(|(it, wide, narrow)| (Shard { table, ..it }, wide, narrow)).collect();
        Self { table, basis, shards, retracted }
    }
}
