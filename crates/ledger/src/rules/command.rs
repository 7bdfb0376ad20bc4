//! What the log is made of, and what each command answers.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Amount, Attempt, Code, Error, Layout, Loss, NodeId, Predicate, RetentionWatermark, Shard,
    Snapshot, TableId, TableSpec, Tombstone, Version, WriterId,
    encoding::{Tagged, positional_bytes},
};

use super::{
    claims::KeyChange,
    clock::Anchor,
    commit::{Clause, Outcome, Parts},
    compact::CompactParts,
    epochs::{Closing, Resealing},
    fences::Spared,
    homes::{HomeRequest, Placed},
    keys::RemainingKeys,
    locks::WriteSet,
    membership::MembershipChange,
    offsets::Advance,
    removals::ErasureStep,
    staged::Staged,
    state::FoldedExpiry,
    step::Step,
    tallies::TtlBuckets,
    timeline_ids::{Appeal, TimelineId},
    tokens::{TokenChange, Tokens},
};
use crate::IdentitySet;

/// What the log is made of. It stores these by position, so a new variant goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    FenceWriter(WriterId),
    Found(Arc<Layout>, Version),
    /// Says that this time has come, for a table's retention.
    Expire(TableId, i64),
    /// `basis` is a snapshot from before the change was first sent. The sender has found no batch
    /// through it that has the identity of a [staged](Staged) one.
    Once {
        nonce: u64,
        basis: Snapshot,
        change: Change,
    },
    /// Asks where a batch should go, when it has no home yet.
    Claim(TableId, HomeRequest),
    /// The sender has found no batch with this identity that counts, through the snapshot `checked`.
    CheckedCommit {
        parts: Parts,
        checked: Snapshot,
    },
    Close(Closing),
    /// Seals a shard's closed epochs through a snapshot.
    Seal(Shard, Snapshot),
    /// A [`Self::CheckedCommit`] with a clause.
    CommitWith {
        parts: Parts,
        checked: Snapshot,
        clause: Clause,
    },
    Advance(Advance),
    /// Says that this time has come, for a hidden table's grace period.
    Purge(TableId, i64),
    /// Retracts all the parts of one batch.
    Retract(Vec<Retraction>),
    /// A `CheckedCommit` and a `Retract`, of which both take effect or neither.
    Replace {
        parts: Parts,
        checked: Snapshot,
        retractions: Vec<Retraction>,
    },
    Erase(TableId, ErasureStep),
    Anchor(Anchor),
    /// Comes before the first commands of a leader.
    TimelineId(TimelineId),
    Appeal(Appeal),
    /// Fences a writer's attempts below this one, but for some.
    FenceAround(Attempt, Spared),
    Reseal(Resealing),
    /// See [`super::State::kept_taken`].
    KeepTaken(TableId, IdentitySet),
    /// Ends its entry if a token has been revoked since this snapshot: the later commands get no answers.
    UnlessRevokedSince(Snapshot),
    /// A split, with which some of the table's losses get other TTL buckets too.
    SplitWithLosses(Split, LossTtlBuckets),
    /// Gives a member the role `ledger`.
    Promote(NodeId),
    NarrowKeys(RemainingKeys),
    Keys(TableId, KeyChange),
    /// Asks for a [lock](super::locks) with this number. The answer is `CheckAgain` if it must wait.
    Lock(u64, Vec<WriteSet>),
    Unlock(u64),
    Note(super::Moment),
    /// Passes a lock from one number to another, so that nobody takes it for stale. The answer is
    /// `CheckAgain` if it has been broken.
    RenewLock(u64, u64),
    ExpireFolded(FoldedExpiry),
    /// A [`Self::SplitWithLosses`] that also gives the removed batches of those losses other TTL buckets.
    SplitWithRemoved {
        split: Split,
        losses: LossTtlBuckets,
        removed: LossTtlBuckets,
    },
    /// Any other command, which then has tags. See [`Self::into_logged`].
    Tagged(Tagged<Box<Command>>),
    /// A [`Self::CheckedCommit`] in fewer bytes.
    CompactCommit(Snapshot, CompactParts),
    /// Says that a shard's batches may have any `cluster_by` value again, since erased rows are coming back.
    WidenKeys(Shard),
    /// The time at which the leader has proposed its entry. See [`super::Stamp`].
    Stamp(i64),
}

/// A command that would do harm if it took effect twice.
///
/// The log stores these by position, so a new variant goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Token(TokenChange),
    Membership(MembershipChange),
    Transact {
        steps: Vec<Step>,
        staged: Staged,
        now_micros: Option<i64>,
    },
    CorrectTime {
        correction_micros: i64,
    },

    ReplaceWriter {
        node: NodeId,
        seen: Option<WriterId>,
    },
    /// Gives batches up. The sender has found no new tombstone of those batches through `checked`.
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
}

/// A request that a batch, or a part of one, stop counting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retraction {
    /// Where the batch is.
    pub shard: Shard,
    pub tombstone: Tombstone,
    /// Matches those of its rows that updates have moved to shared batches, which are deleted with it.
    #[serde(default, with = "tallyfold_model::since_v12")]
    pub shared_rows: Option<Box<Predicate>>,
}

impl Retraction {
    pub fn new(shard: Shard, tombstone: Tombstone) -> Self {
        Self { shard, tombstone, shared_rows: None }
    }
}

/// A request to tally some batches of a table in narrower TTL buckets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Split {
    pub table: TableId,
    /// The snapshot at which they were counted.
    pub basis: Snapshot,
    /// For some shards, the TTL buckets of their batches as they were then and as they are to be.
    pub shards: Vec<(Shard, TtlBuckets, TtlBuckets)>,
    /// The same of their retracted batches.
    pub retracted: Vec<(Shard, TtlBuckets, TtlBuckets)>,
}

/// All the TTL buckets of some of a table's losses, by their places in its list.
pub type LossTtlBuckets = BTreeMap<usize, BTreeMap<RetentionWatermark, Amount>>;

/// What a command answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Done {
    Commit(Outcome),
    Changed(Snapshot),
    Writer(WriterId),
    Home(Option<Placed>),
    /// What the sender looked up is out of date: batches were sealed or removed since, or a writer opened.
    /// It is also the answer to a write that must wait for a lock.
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

impl Command {
    /// The form in which it is sent and logged. From version 12 on, only frequent commands go by position. Before
    /// then, one that cannot go by position is tagged too, and so [needs](Self::since) that version.
    pub(crate) fn into_logged(self, has_version_12: bool) -> Self {
        if let Self::CheckedCommit { parts, checked } = &self
            && has_version_12
        {
            return Self::CompactCommit(*checked, parts.into());
        }
        match has_version_12 && !self.is_frequent() || positional_bytes(&self).is_none() {
            true => Self::Tagged(Tagged(self.into())),
            false => self,
        }
    }

    /// The inverse of [`Self::into_logged`].
    pub(super) fn spelt_out(self) -> Self {
        match self {
            Self::Tagged(Tagged(command)) => *command,
            Self::CompactCommit(checked, it) => Self::CheckedCommit { parts: it.into(), checked },
            other => other,
        }
    }

    /// Whether it comes with batches or with the clock, so that its bytes count.
    fn is_frequent(&self) -> bool {
        match self {
            Self::Once { change: Change::Transact { steps, .. }, .. } => {
                steps.iter().all(Step::comes_with_rows)
            }
            Self::Claim(..) | Self::Keys(..) | Self::Advance(_) | Self::KeepTaken(..) => true,
            Self::Close(_) | Self::Seal(..) | Self::FenceAround(..) => true,
            Self::Lock(..) | Self::RenewLock(..) | Self::Unlock(_) => true,
            other => other.may_add_batches() || other.is_idle(),
        }
    }

    pub(super) fn may_add_batches(&self) -> bool {
        matches!(
            self,
            Self::CheckedCommit { .. }
                | Self::CommitWith { .. }
                | Self::Replace { .. }
                | Self::Once { change: Change::Transact { .. }, .. }
        )
    }

    pub(super) fn ends_entry(&self, tokens: &Tokens) -> bool {
        matches!(self, Self::UnlessRevokedSince(known) if *known < tokens.last_revocation)
    }

    /// Whether a ledger that nobody writes to has such commands. They change no answer, apart from an expiry
    /// that raises a watermark, which says so itself.
    pub(super) fn is_idle(&self) -> bool {
        matches!(
            self,
            Self::TimelineId(_)
                | Self::UnlessRevokedSince(_)
                | Self::Anchor(_)
                | Self::Note(_)
                | Self::Stamp(_)
                | Self::Expire(..)
        )
    }

    pub(super) fn truncates(&self) -> bool {
        let Self::Once { change: Change::Transact { steps, .. }, .. } = self else { return false };
        steps.iter().any(|step| matches!(step, Step::Truncate { .. }))
    }
}
