//! What an operator may choose.

use std::{path::PathBuf, sync::Arc, time::Duration};

use tallyfold_model::{Member, Regions};
use tokio::sync::SetOnce;

/// How one node takes part in the ledger.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node.
    pub me: Member,
    /// The region of its site.
    pub region: String,
    /// Addresses of some nodes of the cluster, by which a node with an empty disk finds it.
    pub seeds: Vec<String>,
    /// Whether the folder has rows of some cluster. Another would take them for garbage.
    pub has_rows: bool,
    /// Whether it has quarantined rows after an accepted loss, and an operator has not yet deleted
    /// them.
    pub has_quarantined: bool,
    /// Whether an operator has given it a new address. Otherwise its folder may be only a copy.
    pub has_moved: bool,
    /// If given, the replica leaves its folder alone until this is set, since a migration is at work there.
    pub may_open: Option<Arc<SetOnce<()>>>,
    /// How long requests gather before they are sent, under a steady load, less the time that the
    /// voters take to agree. A longer tick means fewer bytes and later answers. The leader's counts.
    pub tick: Duration,
    /// About how often an idle leader shows that it is alive. The others ping it when a heartbeat is
    /// late, and elect another after two and a half beats of silence, or more if it has lately been slow.
    pub heartbeat: Duration,
    /// How long a voter is silent before its vote goes to another replica, if there is one.
    pub replace_voter_after: Duration,
    /// Whether this node, as the leader, makes voters of plain workers. Only tests turn it off, to
    /// keep the faults of their workers away from the ledger.
    pub promotes_workers: bool,
    /// How many log entries lie between two checkpoints of the state. Twice as many are kept for
    /// replicas that lag; one that lags by more is sent the whole state.
    pub checkpoint_entries: u64,
    /// Fewer entries are kept if they take more than this, and more than the whole state does.
    pub kept_log_bytes: u64,
    /// The log is in memory, so however large the state is, it is trimmed to stay within this.
    pub most_log_bytes: u64,
    /// The space on the disk that is kept for the replica, besides twice the size of its index.
    /// With none, nothing is kept.
    pub reserved_bytes: Option<u64>,
    /// About how many batches an epoch has. Between a half and one and a half times as many of each
    /// shard's newest batches keep their records in the ledger.
    pub epoch_batches: u64,
    /// Of about so many of the newest batches, in all shards together, a replica keeps five bytes each.
    /// It knows older ones only by their epochs.
    pub detailed_batches: u64,
    /// Of so many of the newest snapshots, a replica keeps the time, in under four bytes each.
    pub timed_snapshots: u64,
    /// How long a worker is silent before epochs are sealed without it.
    pub seal_without_after: Duration,
    /// How long a table that is dropped through this node can be brought back by `UNDROP TABLE`.
    pub undrop_grace: Duration,
    /// The memory up to which the catalog may grow through this node. With none, it only has to fit a message.
    pub catalog_bytes: Option<u64>,
    /// The memory for the newest claims of all keyed tables, and for the filters of their others.
    pub directory_bytes: u64,
    /// The most memory for a worker's copy of the keys that have changed hands. Beyond it, keys are looked up.
    pub exceptions_bytes: usize,
}

impl Config {
    /// The default for [`Self::tick`].
    pub const USUAL_TICK: Duration = Duration::from_millis(100);
    /// Enough for [`Self::reserved_bytes`] to hold a checkpoint and the log twice over.
    pub const USUAL_RESERVED_BYTES: u64 = 16 << 20;
    /// The default for [`Self::detailed_batches`].
    pub const USUAL_DETAILED_BATCHES: u64 = 4_000_000_000;
    /// The default for [`Self::epoch_batches`].
    pub const USUAL_EPOCH_BATCHES: u64 = 8192;
    /// The default for [`Self::undrop_grace`].
    pub const USUAL_UNDROP_GRACE: Duration = Duration::from_secs(24 * 3600);

    /// The usual settings.
    pub fn new(me: Member, seeds: Vec<String>) -> Self {
        Self {
            me,
            region: Regions::DEFAULT.into(),
            seeds,
            has_rows: false,
            has_quarantined: false,
            has_moved: false,
            may_open: None,
            tick: Self::USUAL_TICK,
            heartbeat: Duration::from_millis(100),
            replace_voter_after: Duration::from_secs(60),
            promotes_workers: true,
            checkpoint_entries: 4096,
            kept_log_bytes: 4 << 20,
            most_log_bytes: 128 << 20,
            reserved_bytes: None,
            epoch_batches: Self::USUAL_EPOCH_BATCHES,
            detailed_batches: Self::USUAL_DETAILED_BATCHES,
            timed_snapshots: 500_000_000,
            seal_without_after: Duration::from_secs(60),
            undrop_grace: Self::USUAL_UNDROP_GRACE,
            catalog_bytes: None,
            directory_bytes: 128 << 20,
            exceptions_bytes: 256 << 20,
        }
    }

    /// How often the leader looks whether some replica needs a heartbeat.
    pub(crate) fn heartbeat_considered_every(&self) -> Duration {
        self.heartbeat * 3 / 5
    }

    /// An append is as good as a heartbeat, so the leader sends none this soon after either. That is
    /// longer than the usual tick, so a busy leader sends none at all.
    pub(crate) fn heartbeat_skipped_within(&self) -> Duration {
        self.heartbeat * 23 / 20
    }
}

/// Where a replica keeps its index of batches. All else goes to the host's disk.
#[derive(Clone, Debug)]
pub enum Storage {
    /// In a log-structured tree under this folder, which must be the root of the host's disk.
    Lsm(PathBuf),
    /// In memory, and written whole to the host's disk at each checkpoint: for simulations.
    Plain,
}
