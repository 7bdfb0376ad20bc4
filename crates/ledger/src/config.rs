//! What an operator may choose.

use std::{path::PathBuf, time::Duration};

use tallyfold_model::Member;

/// How one node takes part in the ledger.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node.
    pub me: Member,
    /// Addresses of some nodes of the cluster, by which a node with an empty disk finds it.
    pub seeds: Vec<String>,
    /// How long requests gather before they are sent, while there are many. A longer tick means
    /// fewer bytes and later answers.
    pub tick: Duration,
    /// How often an idle leader shows that it is alive. The others ping it when a heartbeat is late,
    /// and elect another after two and a half beats of silence, or more if it has lately been slow.
    pub heartbeat: Duration,
    /// How long a voter is silent before its seat goes to another replica, if there is one.
    pub replace_voter_after: Duration,
    /// How many log entries lie between two checkpoints of the state. Twice as many are kept for
    /// replicas that lag; one that lags by more is sent the whole state.
    pub checkpoint_entries: u64,
}

impl Config {
    /// The default for [`Self::tick`].
    pub const USUAL_TICK: Duration = Duration::from_millis(35);

    /// The usual settings.
    pub fn new(me: Member, seeds: Vec<String>) -> Self {
        Self {
            me,
            seeds,
            tick: Self::USUAL_TICK,
            heartbeat: Duration::from_millis(100),
            replace_voter_after: Duration::from_secs(60),
            checkpoint_entries: 4096,
        }
    }

    /// An append is as good as a heartbeat, so the leader skips one that is due this soon after it.
    pub(crate) fn heartbeat_skipped_within(&self) -> Duration {
        self.heartbeat * 3 / 4
    }
}

/// Where a replica keeps its index of batches. All else goes to the host's disk.
#[derive(Clone, Debug)]
pub enum Storage {
    /// In a log-structured tree under this folder, which must be the root of the host's disk.
    Fjall(PathBuf),
    /// In memory, and written whole to the host's disk at each checkpoint: for simulations.
    Plain,
}
