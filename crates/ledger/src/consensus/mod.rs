//! Raft, by openraft, and what it takes to run it on disks that forget.
//!
//! `incarnation` starts and restarts a replica; `returning` says when a restarted one may be
//! believed, and `standing` holds it to that; `peers`, `machine` and `transfer` connect openraft to
//! the network and to storage; `voters` changes who votes, and `succession` who leads; `failover`
//! replaces a leader that is lost, and `lease` says how soon; `damage` finds and mends rot;
//! `incarnation_number` tells a replica from its twin; `inquiry` has voters that restart together
//! ask whether the ledger has forgotten anything, and `attendance` says whose answers they need;
//! `peer_reports` spreads their findings, `appeal` stops the ledger and accepts a loss, and `leap`
//! shuts out other histories; `presumed_loss` is for a quorum of empty disks;
//! `excused` carries an operator's word over a restart; `original` tells a folder from its copies;
//! `prospect` reads a log while there is no leader;
//! and `sole_voter` guards a node whose disk may be from before there were others.
//! With `partner`, an operator has one of two voters go on without the other.

mod appeal;
mod attendance;
mod damage;
mod excused;
mod failover;
mod incarnation;
mod incarnation_number;
mod inquiry;
mod leap;
pub(crate) mod lease;
mod machine;
mod original;
mod partner;
mod peer_reports;
mod peers;
mod presumed_loss;
mod prospect;
mod returning;
mod runtime;
mod slow_disk;
mod sole_voter;
mod standing;
mod succession;
mod transfer;
mod voters;

use std::{collections::BTreeSet, fmt, sync::Arc};

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, Member, NodeId, Result};

pub(crate) use incarnation::{Incarnation, found, live};
pub(crate) use leap::ELECTION_BITS;
pub(crate) use peer_reports::PeerReports;
pub(crate) use sole_voter::check_seeds_for_growth;
pub(crate) use standing::reaches_quorum;
pub(crate) use succession::{Rivals, stay_within_reach};
pub(crate) use voters::step_down;

use crate::{
    node::Node,
    rules::{Command, Done},
    storage::encode,
};

openraft::declare_raft_types!(
    pub Types:
        D = Commands,
        R = Answers,
        NodeId = NodeId,
        Node = Member,
        AsyncRuntime = runtime::OnHost,
);

/// A term and the node that campaigned in it. Ballots are totally ordered, so no vote is split.
pub(crate) type Ballot = alias::LeaderIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
/// The ballot and the index of an entry of the log.
pub type LogId = alias::LogIdOf<Types>;
/// An entry of the log.
pub type LogEntry = alias::EntryOf<Types>;
/// The replicas and the voters, with the entry that made them so.
pub type Membership = alias::StoredMembershipOf<Types>;
pub(crate) type Answers = Vec<Result<Done>>;
type Raft = openraft::Raft<Types, machine::Machine>;

/// The commands of one log entry. They stay encoded until applied: small, and free to clone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commands(pub Bytes);

impl Commands {
    /// Encodes some commands.
    pub fn of(commands: &[Command]) -> Self {
        Self(encode(&commands).into())
    }
}

impl fmt::Display for Commands {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes of commands", self.0.len())
    }
}

/// Answers the other replicas from now on.
pub(crate) fn serve(node: &Arc<Node>) {
    appeal::serve(node);
    damage::serve(node);
    failover::serve(node);
    inquiry::serve(node);
    peer_reports::serve(node);
    peers::serve(node);
    prospect::serve(node);
    slow_disk::serve(node);
    sole_voter::serve(node);
    standing::serve(node);
    succession::serve(node);
    transfer::serve(node);
}

/// Whether these replicas are a majority of the voters, and during a change of both sets of them.
fn is_quorum(membership: &Membership, replicas: &BTreeSet<NodeId>) -> bool {
    let carries = |voters: &BTreeSet<_>| voters.intersection(replicas).count() > voters.len() / 2;
    membership.get_joint_config().iter().all(carries)
}

/// Whatever Raft refuses may succeed later or elsewhere.
pub(crate) fn unavailable(error: impl fmt::Display) -> Error {
    Error::unavailable(format!("the ledger: {error}"))
}
