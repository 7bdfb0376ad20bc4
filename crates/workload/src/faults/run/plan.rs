//! The faults of a run: what is done, to whom, and what service must be left.

use std::{fmt, str::FromStr};

use crate::faults::history::Expect;

/// Who is struck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    /// A node that only stores and scans.
    Worker,
    /// A voter that does not lead.
    Voter,
    /// A node that clients talk to.
    Gateway,
    /// The ledger's leader.
    Leader,
    /// All nodes of one site.
    Site,
    /// All replicas of one partition.
    Partition,
    /// Every node.
    Cluster,
}

/// What is done to the victims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// `kill -9`, and later a restart.
    Kill,
    /// `SIGSTOP`, and later `SIGCONT`.
    Pause,
    /// Cut off from the other nodes, though not from clients.
    Cut,
    /// They send, but hear nothing.
    Deafen,
    /// They hear, but nothing that they send arrives.
    Mute,
    /// Killed, and restarted on an empty disk.
    Wipe,
    /// Killed, and restarted on a copy of the disk from some seconds before.
    Rewind,
    /// Killed, and restarted with the ends of the newest files cut off.
    Tear,
    /// Killed, and restarted with bits flipped in their files.
    Rot,
    /// Wiped and restarted just as some other voters go down, and the rest have fallen behind.
    Ambush,
    /// Their clocks jump by days, forwards and then back.
    Timeshift,
    /// Killed, and left dead until others have taken over their partitions.
    Abandon,
    /// A new worker joins, and then the victim is retired.
    Swap,
    /// Offered three times the load that they can carry.
    Overload,
    /// Made to share their cores with busy loops, and their disk with a flood of synced writes.
    Starve,
}

/// One step of a run, written like `kill-leader`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step(pub Harm, pub Victim);

/// Every step, in the order of a full run.
pub const FULL_RUN: &[Step] = {
    use {Harm::*, Victim::*};
    &[
        Step(Kill, Worker),
        Step(Pause, Worker),
        Step(Cut, Worker),
        Step(Mute, Worker),
        Step(Kill, Gateway),
        Step(Kill, Leader),
        Step(Pause, Leader),
        Step(Cut, Leader),
        Step(Deafen, Leader),
        Step(Mute, Leader),
        Step(Kill, Site),
        Step(Cut, Site),
        Step(Kill, Partition),
        Step(Pause, Partition),
        Step(Kill, Cluster),
        Step(Wipe, Worker),
        Step(Rewind, Worker),
        Step(Tear, Worker),
        Step(Rot, Worker),
        Step(Wipe, Leader),
        Step(Rewind, Leader),
        Step(Tear, Voter),
        Step(Rot, Voter),
        Step(Ambush, Leader),
        Step(Timeshift, Site),
        Step(Abandon, Worker),
        Step(Swap, Worker),
        Step(Overload, Cluster),
    ]
};

/// A step that is taken only if it is named, since it slows down all else on the machine.
const SOAK: Step = Step(Harm::Starve, Victim::Cluster);

impl Step {
    /// What clients may count on, provided that the step leaves the ledger a quorum.
    pub fn expect(self) -> Expect {
        match self {
            Self(Harm::Ambush, _) | Self(Harm::Kill, Victim::Cluster) => Expect::Outage,
            Self(_, Victim::Worker) => Expect::NoFailure,
            Self(_, Victim::Partition) => Expect::PartitionDark,
            _ => Expect::Service,
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{:?}-{:?}", self.0, self.1).to_lowercase())
    }
}

impl FromStr for Step {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let steps = [FULL_RUN, &[SOAK]].concat();
        let names: Vec<_> = steps.iter().map(Self::to_string).collect();
        let found = names.iter().position(|known| known == name).map(|at| steps[at]);
        found.ok_or_else(|| format!("the faults are {}", names.join(", ")))
    }
}
