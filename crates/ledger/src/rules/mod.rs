//! The ledger's state, and what each command does to it. Plain functions: no disk, clock or socket.
//!
//! A command may reach the log twice, or long after its sender gave up, and must do no harm. A
//! commit or a retraction is recognised by its batch's identity. Fences, watermarks, seals, offsets
//! and erasures only ever rise, and a home is claimed only once. Every other change carries a
//! nonce, and the state remembers the answers that it gave lately.

mod alter;
mod amendment;
mod batches;
mod catalog;
mod clock;
mod dependencies;
mod epochs;
mod expiry;
mod fences;
mod founding;
mod hidden;
mod histogram;
mod homes;
mod keys;
mod layout;
mod losses;
mod offsets;
mod records;
mod removals;
mod staged;
#[cfg(test)]
mod tests;
mod timeline_ids;
mod tokens;
mod tombstones;
mod transaction;
mod voter_set;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Attempt, Catalog, Code, Error, Layout, Loss, Member, NodeId, PartitionId, Removals, Result,
    Shard, Snapshot, TableId, TableSpec, Token, TokenHash, WriterId,
};

pub use alter::AlterTable;
pub use amendment::{Amendment, Stamps};
pub use batches::{Clause, Commit, Outcome, ShardStatus};
pub(crate) use clock::TOLERANCE_MICROS;
pub use clock::{Anchor, Clock};
pub use dependencies::Dependencies;
pub use epochs::Epoch;
pub use epochs::{Closing, Resealing, Seals, TableSeals};
pub use expiry::too_old;
pub use expiry::{Ages, LossTtlBuckets, Split, Tally, TtlBuckets};
pub use fences::Fences;
pub(crate) use founding::founding_layout;
pub use homes::{Homes, Stream};
pub use keys::{KeySpans, RemainingKeys};
pub(crate) use losses::overtaken;
pub(crate) use offsets::wrong_offset;
pub use offsets::{Advance, OLD_BACKUP_NOTE, Offset, Offsets, UPGRADE_NOTE};
pub use records::{Record, Recorded, Records};
pub use removals::{ErasureStep, has_capacity_for};
pub use staged::Staged;
pub use staged::taken;
pub(crate) use timeline_ids::forgotten;
pub use timeline_ids::{Appeal, Finding, LogPosition, TimelineHistory, TimelineId};
pub use tombstones::{Retracted, Retraction};
pub use transaction::{CountedRows, FIRST_PENDING_ID, Step, Transaction, conflict};
pub(crate) use voter_set::{Health, are_settled, choose_voters, workers_to_promote};

use crate::IdentitySet;

/// How many changes may pass between a change's first try and its last.
const REMEMBERED_CHANGES: usize = 1024;

/// What the log is made of. It stores these by position, so a new variant goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    FenceWriter(WriterId),
    Found(Arc<Layout>),
    /// Says that this time has come, for a table's retention.
    Expire(TableId, i64),
    /// `basis` is a snapshot from before the change was first sent. The sender has found no batch
    /// through it that has the identity of a [staged](Staged) one.
    Once {
        nonce: u64,
        basis: Snapshot,
        change: Change,
    },
    /// Asks where a batch should go, when its stream has no home yet.
    Claim {
        table: TableId,
        stream: Stream,
        seq: u64,
        rows: u32,
    },
    /// The sender has found no batch with this identity that counts, through the snapshot `checked`.
    CheckedCommit {
        commit: Commit,
        checked: Snapshot,
    },
    Close(Closing),
    /// Seals a shard's closed epochs through a snapshot.
    Seal(Shard, Snapshot),
    /// A [`Self::CheckedCommit`] with a clause.
    CommitWith {
        commit: Commit,
        checked: Snapshot,
        clause: Clause,
    },
    Advance(Advance),
    /// Says that this time has come, for a hidden table's grace period.
    Purge(TableId, i64),
    Retract(Retraction),
    /// A `CheckedCommit` and a `Retract`, of which both take effect or neither.
    Replace {
        commit: Commit,
        checked: Snapshot,
        retraction: Retraction,
    },
    Erase(TableId, ErasureStep),
    Anchor(Anchor),
    /// Comes before the first commands of a leader.
    TimelineId(TimelineId),
    Appeal(Appeal),
    /// Fences a writer's attempts below this one, but for those with these serials.
    FenceAround(Attempt, BTreeSet<u64>),
    Reseal(Resealing),
    /// See [`State::kept_taken`].
    KeepTaken(TableId, IdentitySet),
    /// Ends its entry if a token has been revoked since this snapshot: the later commands get no answers.
    UnlessRevokedSince(Snapshot),
    /// A split, with which some of the table's losses get other TTL buckets too.
    SplitWithLosses(Split, LossTtlBuckets),
    /// Gives a member the role `ledger`.
    Promote(NodeId),
    NarrowKeys(RemainingKeys),
}

/// A command that would do harm if it took effect twice.
///
/// The log stores these by position, so a new variant goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    AddToken(TokenHash, Token),
    RevokeToken(String),
    Join(Member),
    Retire(NodeId),
    Remove(NodeId),
    AddPartition {
        partition: PartitionId,
        replicas: Vec<NodeId>,
    },
    Replace {
        partition: PartitionId,
        epoch: Snapshot,
        from: Option<NodeId>,
        to: Option<NodeId>,
    },
    Release {
        partition: PartitionId,
        epoch: Snapshot,
        node: NodeId,
    },
    Transact {
        steps: Vec<Step>,
        staged: Staged,
        now_micros: Option<i64>,
    },
    CorrectTime {
        correction_micros: i64,
    },
    RetireIfSpare(NodeId),
    ReplaceWriter {
        node: NodeId,
        seen: Option<WriterId>,
    },
    // Gives batches up. The sender has found no new tombstone of those batches through `checked`.
    CheckedGiveUp {
        table: TableId,
        last_loss: Option<Snapshot>,
        losses: Vec<Loss>,
        checked: Snapshot,
    },
    ReserveTableWithin {
        spec: TableSpec,
        now_micros: i64,
        catalog_bytes: u64,
    },
    // Gives a node another address. The sender has found the node gone from its address in the layout of `seen`.
    CheckedMove {
        node: NodeId,
        peer: String,
        seen: Snapshot,
    },
}

/// What a command answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Done {
    Commit(Outcome),
    Changed(Snapshot),
    Writer(WriterId),
    Home(Option<PartitionId>),
    /// What the sender looked up is out of date: batches were sealed or removed since, or a writer opened.
    CheckAgain,
    /// The producer is not at the offset that the commit begins at.
    WrongOffset {
        from: u64,
        actual: u64,
    },
    Reserved(TableId),
}

pub(crate) fn unexpected(done: Done) -> Error {
    Error::new(Code::Internal, format!("the ledger answered {done:?} to another kind of command"))
}

/// All that the ledger knows, apart from its records of single batches. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub catalog: Arc<Catalog>,
    pub layout: Arc<Layout>,
    pub stamps: Arc<Stamps>,
    pub fences: Arc<Fences>,
    pub tokens: Arc<BTreeMap<TokenHash, Token>>,
    pub shards: BTreeMap<TableId, Arc<BTreeMap<PartitionId, ShardStatus>>>,
    pub retracted: Retracted,
    pub homes: BTreeMap<TableId, Homes>,
    /// The last snapshot that made records useless, by a drop, an expiry or a seal.
    pub last_discard: Snapshot,
    /// How many tables and views were ever made: the next one's id.
    pub names_made: u32,
    /// Nodes that left for good.
    pub retired: Arc<BTreeSet<NodeId>>,
    pub answers: Arc<VecDeque<Answer>>,
    /// The newest snapshot with a change that `answers` no longer holds.
    pub forgotten: Snapshot,
    pub seals: BTreeMap<TableId, Arc<TableSeals>>,
    pub offsets: BTreeMap<TableId, Offsets>,
    /// Of the tables from which anything was ever removed.
    pub removals: BTreeMap<TableId, Arc<Removals>>,
    /// The snapshots of each table's erased truncations, which the retraction of a batch names.
    pub truncations: BTreeMap<TableId, Arc<BTreeSet<Snapshot>>>,
    /// The identities in each restored table of batches that had lost rows before the backup. Such
    /// an identity is not free once its batch is given up.
    pub kept_taken: BTreeMap<TableId, Arc<IdentitySet>>,
    /// When a token was last revoked since then.
    pub last_revocation: Snapshot,
    /// Present from the first anchor on.
    pub clock: Option<Arc<Clock>>,
    pub timeline_ids: TimelineHistory,
    /// The last snapshot at which TTL buckets were [split](Split).
    pub last_split: Snapshot,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    nonce: u64,
    at: Snapshot,
    result: Result<Done>,
}

impl Command {
    fn may_add_batches(&self) -> bool {
        matches!(
            self,
            Self::CheckedCommit { .. }
                | Self::CommitWith { .. }
                | Self::Replace { .. }
                | Self::Once { change: Change::Transact { .. }, .. }
        )
    }

    fn ends_entry(&self, state: &State) -> bool {
        matches!(self, Self::UnlessRevokedSince(known) if *known < state.last_revocation)
    }

    fn truncates(&self) -> bool {
        let Self::Once { change: Change::Transact { steps, .. }, .. } = self else { return false };
        steps.iter().any(|step| matches!(step, Step::Truncate { .. }))
    }
}

impl State {
    /// Carries out the commands of the log entry `at`, and gives their answers in the same order.
    ///
    /// None of them has been answered, so they may take effect in any order. Truncations go first,
    /// since they fail after a batch of their own entry, which a busy table would always have.
    pub fn apply_entry(
        &mut self,
        at: Snapshot,
        mut commands: Vec<Command>,
        records: &mut impl Records,
    ) -> Result<Vec<Result<Done>>> {
        if let Some(last) = commands.iter().position(|command| command.ends_entry(self)) {
            commands.truncate(last + 1);
        }
        let mut commands = Vec::from_iter(commands.into_iter().enumerate());
        // What the leader has put at the head of the entry stays there.
        let first = commands.iter().position(|(_, command)| command.may_add_batches());
        if let Some(first) = first {
            commands[first..].sort_by_cached_key(|(_, command)| !command.truncates());
        }
        let apply = |(nth, command)| Ok((nth, self.apply(at, command, records)?));
        let answers: BTreeMap<_, _> = commands.into_iter().map(apply).collect::<Result<_>>()?;
        Ok(answers.into_values().collect())
    }

    /// Carries out one command of the log entry `at`. The inner result is the command's answer, the
    /// same on every replica; the outer fails only if `records` cannot be read.
    pub fn apply(
        &mut self,
        at: Snapshot,
        command: Command,
        records: &mut impl Records,
    ) -> Result<Result<Done>> {
        match (&command, self.timeline_ids.check()) {
            (Command::Appeal(_), _) => {}
            (_, Err(stopped)) => return Ok(Err(stopped)),
            (Command::TimelineId(timeline_id), Ok(())) => {
                self.timeline_ids.extend(at, Some(*timeline_id))
            }
            (_, Ok(())) => self.timeline_ids.extend(at, None),
        }
        match command {
            Command::TimelineId(_) | Command::UnlessRevokedSince(_) => {}
            Command::Appeal(appeal) => {
                let was_stopped = self.timeline_ids.check().is_err();
                self.timeline_ids.hear(at, appeal);
                if was_stopped && self.timeline_ids.check().is_ok() {
                    self.give_up_forgotten(at);
                }
            }
            Command::CheckedCommit { commit, checked } => {
                return self.commit(at, commit, checked, records);
            }
            Command::CommitWith { commit, checked, clause: Clause::FromOffset(from) } => {
                return self.commit_from_offset(at, commit, checked, from, records);
            }
            Command::CommitWith { clause: Clause::Replaces(_), .. } => {
                return Ok(Err(Error::new(Code::Internal, "the replaced batch was not looked up")));
            }
            Command::Advance(advance) => return Ok(self.advance(at, advance)),
            Command::Retract(retraction) => return self.retract(at, retraction, records).map(Ok),
            Command::Replace { commit, checked, retraction } => {
                return self.replace(at, (commit, checked), retraction, records);
            }
            Command::Erase(table, step) => self.erase(at, table, step),
            Command::NarrowKeys(remaining) => self.narrow_keys(at, remaining),
            Command::Close(closing) => self.close(at, closing, records),
            Command::KeepTaken(table, identities) => self.keep_taken(table, &identities),
            Command::Reseal(resealing) => self.reseal(resealing, records)?,
            Command::Seal(shard, through) => self.seal(at, shard, through),
            Command::Once { nonce, basis, change } => {
                return self.once(at, nonce, basis, change, records);
            }
            Command::Claim { table, stream, seq, rows } => {
                return Ok(self.claim_home(table, stream, seq, rows).map(Done::Home));
            }
            Command::FenceAround(attempt, spared) => {
                Arc::make_mut(&mut self.fences).raise(at, attempt, spared)
            }
            Command::FenceWriter(writer) => {
                Arc::make_mut(&mut self.fences).close(at, |open, _| open == writer);
            }
            Command::Expire(table, now) => self.expire(at, table, now),
            Command::SplitWithLosses(split, losses) => self.split(at, split, losses),
            Command::Purge(table, now) => self.purge(at, table, now),
            Command::Anchor(anchor) => self.anchor(at, anchor),
            Command::Promote(node) => self.promote(at, node),
            Command::Found(layout) => self.found(at, Arc::unwrap_or_clone(layout)),
        }
        Ok(Ok(Done::Changed(at)))
    }

    fn once(
        &mut self,
        at: Snapshot,
        nonce: u64,
        basis: Snapshot,
        change: Change,
        records: &mut impl Records,
    ) -> Result<Result<Done>> {
        if let Some(answer) = self.answers.iter().find(|answer| answer.nonce == nonce) {
            return Ok(answer.result.clone());
        }
        if basis < self.forgotten {
            return Ok(Err(Error::unavailable(
                "the change is too old to tell whether it was made",
            )));
        }
        let is_admitted = match &change {
            Change::Transact { staged, .. } => {
                // The horizon only rises, so a repetition gets this answer too.
                if self.has_sealed_since(staged, basis) {
                    return Ok(Ok(Done::CheckAgain));
                }
                self.check_identities(staged, records)?
            }
            Change::CheckedGiveUp { table, losses, checked, .. } => {
                self.check_tombstones(*table, losses, *checked, records)?
            }
            _ => Ok(()),
        };
        let result = is_admitted.and_then(|()| self.change(at, change, records));
        let answers = Arc::make_mut(&mut self.answers);
        answers.push_back(Answer { nonce, at, result: result.clone() });
        if answers.len() > REMEMBERED_CHANGES {
            self.forgotten = answers.pop_front().map_or(self.forgotten, |oldest| oldest.at);
        }
        Ok(result)
    }

    fn change(&mut self, at: Snapshot, change: Change, records: &mut impl Records) -> Result<Done> {
        match change {
            Change::AddToken(hash, token) => self.add_token(hash, token)?,
            Change::RevokeToken(name) => self.revoke_token(at, &name)?,
            // It may be from a request that was given up, or from the node's last incarnation.
            Change::ReplaceWriter { node, seen } if self.fences.writer_of(node) > seen => {
                return Ok(Done::CheckAgain);
            }
            Change::ReplaceWriter { node, .. } => {
                return Ok(Done::Writer(Arc::make_mut(&mut self.fences).open(at, node)));
            }
            Change::Join(member) => self.join(at, member)?,
            Change::Retire(node) => self.retire(at, node)?,
            Change::RetireIfSpare(node) => {
                self.require_successors(node)?;
                self.retire(at, node)?
            }
            Change::CheckedMove { node, peer, seen } => {
                self.require_unmoved(node, &peer, seen)?;
                self.move_member(at, node, peer)
            }
            Change::Remove(node) => self.remove(at, node)?,
            Change::AddPartition { partition, replicas } => {
                self.add_partition(at, partition, replicas)?;
            }
            Change::Replace { partition, epoch, from, to } => {
                self.replace_replica(at, partition, epoch, from, to)?;
            }
            Change::Release { partition, epoch, node } => {
                self.release(at, partition, epoch, node)?
            }
            Change::Transact { steps, staged, now_micros } => {
                self.transact(at, &steps, staged, now_micros, records)?;
            }
            Change::ReserveTableWithin { spec, now_micros, catalog_bytes } => {
                return self
                    .reserve_within(at, spec, now_micros, catalog_bytes)
                    .map(Done::Reserved);
            }
            Change::CorrectTime { correction_micros } => self.correct_time(at, correction_micros),
            Change::CheckedGiveUp { table, last_loss, losses, .. } => {
                self.give_up(at, table, last_loss, losses)?
            }
        }
        Ok(Done::Changed(at))
    }
}
