//! One run of Raft on one opening of the disk, and the loop that starts the next.
//!
//! When the disk fails the incarnation ends with nothing more acknowledged. The next begins from
//! what the disk really holds, as suspect as after any restart, so there is one way to recover from
//! anything. Only an incarnation that ends for its [lease](super::lease) hands on what it knows.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use openraft::{
    EntryPayload, Instant as _, SnapshotPolicy, StepDownPolicy, async_runtime::WatchReceiver,
};
use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Layout, NodeId, Result, Snapshot};
use tokio::{
    sync::{Mutex as AsyncMutex, RwLock, oneshot, watch},
    time::{sleep, sleep_until, timeout},
};

use super::{
    Ballot, Commands, LogEntry, LogId, Raft,
    damage::{read_disk, scrub},
    excused,
    failover::{FailureDetector, watch_over_leaders},
    incarnation_number::IncarnationNumbers,
    lease::{Promises, outgrown},
    machine::Machine,
    original::Origin,
    peers::Peers,
    presumed_loss::testify_until_accepted,
    runtime::OnHost,
    slow_disk::{DiskPace, make_way_for_faster_disks},
    sole_voter::greet_the_silent,
    standing::{Standing, come_back, give_way_to_twin},
    transfer::{Transfers, tidy_up},
    unavailable, voters,
};
use crate::{
    Config,
    cluster::ClusterId,
    node::Node,
    rules::{Command, Health, LogPosition, Precautions, TimelineId, choose_voters},
    storage::{Head, Log, Replica, Salvage},
};

const RESTART_PAUSE: Duration = Duration::from_millis(500);
/// A leader puts off a purge while it is sending those entries.
const PURGE_WAIT: Duration = Duration::from_millis(200);

pub(crate) struct Incarnation {
    pub raft: Raft,
    pub(super) log: Log,
    pub replica: Arc<Replica>,
    pub(super) standing: Mutex<Standing>,
    pub(super) transfers: Transfers,
    /// A follower that lacks the entry with this index is sent no more of the log, but the state.
    pub(super) log_cut: watch::Sender<Option<u64>>,
    pub(super) detector: FailureDetector,
    pub(super) disk_pace: DiskPace,
    pub(super) raft_lease: Duration,
    /// The node's, which may have grown since.
    pub(super) fitting_lease: Arc<Mutex<Duration>>,
    /// Whether it had no steady leader when it last measured its links, and yet found no cause for a longer lease.
    pub(super) has_measured_in_vain: AtomicBool,
    /// What it puts before its commands, if it comes to lead.
    pub timeline_id: TimelineId,
    /// Held for writing while it leads and must answer nobody.
    pub service: RwLock<()>,
    /// Whether it began with all that this process had in its last incarnation.
    is_unbroken: bool,
    /// Where its log was last found to lead.
    pub(super) prospect: AsyncMutex<Option<Head>>,
    /// Whether an operator has ended its inquiry.
    pub(super) may_go_on: AtomicBool,
    /// The members that its inquiry need not wait for.
    pub(super) excused: Vec<NodeId>,
    /// Whether its folder was found to be a copy, and so may well be old.
    pub(super) is_copy: bool,
    /// The ballot of the last leader that lacked entries which this replica has.
    pub(super) refused: Mutex<Option<Ballot>>,
    pub(super) incarnation_numbers: IncarnationNumbers,
    /// An entry of its log that an earlier incarnation has seen committed, and that it may not have
    /// applied yet.
    pub(super) observed: Option<(LogId, LogPosition)>,
    /// Whether its files have damage that it could not mend.
    pub(super) is_rotten: AtomicBool,
    /// Whether it has said that it waits for its seeds.
    pub(super) has_missed_seeds: AtomicBool,
}

impl Incarnation {
    /// Has Raft purge all but about so many bytes of its log, once that is half as long again. Raft
    /// itself goes by the number of entries, and under load one entry has hundreds of batches.
    ///
    /// A follower that is slow, or is being sent the state, may keep the log until it takes `most_bytes`.
    pub async fn trim_log(&self, kept_bytes: u64, most_bytes: u64) {
        let is_too_long = self.log.last_beyond(most_bytes).is_some();
        let kept_bytes = if self.transfers.is_sending() { most_bytes } else { kept_bytes };
        if !is_too_long && self.log.last_beyond(kept_bytes + kept_bytes / 2).is_none() {
            return;
        }
        // Raft purges only what its last checkpoint covers, so this may take effect at the next call.
        let checkpoint = self.raft.metrics().borrow_watched().snapshot.map(|id| id.index);
        let _ = self.raft.trigger().snapshot().await;
        if let Some(index) = self.log.last_beyond(kept_bytes) {
            let _ = self.raft.trigger().purge_log(index).await;
            // Raft puts off all of a purge while any follower's stream has yet to pass its end.
            if is_too_long {
                self.log_cut.send_replace(checkpoint.min(Some(index)));
            }
        }
    }

    /// The last entry that this replica knows to be committed, and the newest log position through
    /// it.
    pub(super) fn last_committed(&self, head: &Head) -> Option<(LogId, LogPosition)> {
        head.applied.map(|id| (id, head.state.timeline_ids.newest())).max(self.observed)
    }

    /// Whether it is known to have forgotten nothing, or to have made up for that.
    pub(super) fn remembers(&self) -> bool {
        self.is_unbroken || self.is_sound()
    }

    /// Whether its disk answers, and holds what was written.
    pub fn has_sound_disk(&self) -> bool {
        !(self.log.watchdog.is_hung() || self.has_overdue_sync() || self.is_rotten.load(Relaxed))
    }

    /// See [`crate::Ledger::log_erased_through`].
    pub fn log_erased_through(&self) -> Snapshot {
        Snapshot(self.log.first_on_disk().saturating_sub(1))
    }

    /// Takes a step towards a disk that has no entry through an applied snapshot, nor an older checkpoint.
    ///
    /// Each call erases what the checkpoint of the last one covers. So it gets on however fast the goal
    /// moves, and the other replicas have had the time in between to fetch those entries.
    pub async fn erase_log(&self, through: Snapshot) {
        let (first, mut metrics) = (self.log.first_on_disk(), self.raft.metrics());
        let checkpoint = metrics.borrow_watched().snapshot.map(|id| id.index);
        if let Some(last) = checkpoint.min(Some(through.0)).filter(|&last| first <= last) {
            let _ = self.raft.trigger().purge_log(last).await;
            let purge = async {
                while metrics.borrow_watched().purged.is_none_or(|id| id.index < last)
                    && metrics.changed().await.is_ok()
                {}
            };
            let _ = timeout(PURGE_WAIT, purge).await;
        }
        if first <= through.0 {
            self.log.erase_purged().await;
            if checkpoint < Some(through.0) {
                let _ = self.raft.trigger().snapshot().await;
            }
        }
    }

    /// Whether this replica has lately heard from a leader, or as leader from a quorum. Only a hint.
    pub fn is_in_touch(&self) -> bool {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let alone = metrics.state.is_leader() && metrics.membership_config.voter_ids().count() == 1;
        let heard = [metrics.last_quorum_acked, metrics.last_leader_contact];
        alone || heard.iter().flatten().any(|at| at.elapsed() < 2 * self.lease())
    }

    /// Waits until this replica [is in touch](Self::is_in_touch), but for no longer than a lease.
    pub async fn get_in_touch(&self) {
        let mut metrics = self.raft.metrics();
        let wait = async { while !self.is_in_touch() && metrics.changed().await.is_ok() {} };
        let _ = timeout(self.lease(), wait).await;
    }

    /// Whether this replica leads, and that one has answered it within a lease.
    pub(super) fn hears(&self, replica: NodeId) -> bool {
        let heard = voters::last_heard(&self.raft.metrics().borrow_watched(), replica);
        heard.is_some_and(|at| at.elapsed() < self.lease())
    }
}

/// Writes the first two entries of a new cluster's log. The other founders start with nothing, and
/// catch up like any replica that has lost its disk.
pub(crate) async fn found(node: &Node, cluster: ClusterId, layout: Layout) -> Result<()> {
    let me = node.config.me.id;
    let precautions = Precautions { spreads_over_regions: true, ..Precautions::default() };
    let voters = choose_voters(&layout, &[me].into(), &precautions, |_| Health::Current);
    let mut replicas = layout.members.clone();
    replicas.retain(|_, member| member.roles.keeps_ledger());
    let membership = openraft::Membership::new(vec![voters], replicas).map_err(unavailable)?;
    let version = node.cluster.net.versions().supported.newest;
    let commands = Commands::of(&[Command::Found(Arc::new(layout), version)]);
    let payloads = [EntryPayload::Membership(membership), EntryPayload::Normal(commands)];
    // An empty replica holds term 0 as its own, and would refuse that of another node.
    let ballot = Ballot { term: 1, node_id: me };
    let entry = |(payload, index)| LogEntry { log_id: LogId::new(ballot, index), payload };
    let salvage = Salvage::founding(payloads.into_iter().zip(0..).map(entry).collect());
    let host = node.host.clone();
    node.host.io(move || Log::rewrite(&host, &cluster.folder(), &salvage).map(drop)).await
}

/// Keeps a replica running for as long as the node does.
pub(crate) async fn live(node: Arc<Node>) {
    let folder = node.cluster.find().await.folder();
    if let Some(may_open) = &node.config.may_open {
        may_open.wait().await;
    }
    let mut promises = None;
    loop {
        node.reserve_space().await;
        let replica = Arc::new(
            Replica::new(node.host.clone(), node.storage.clone(), folder.clone())
                .with_directory_bytes(node.config.directory_bytes),
        );
        let incarnation = one_incarnation(&node, &folder, replica.clone(), &mut promises);
        let Err(error) = OnHost::scope(node.host.clone(), incarnation).await;
        if matches!(error.code, Code::Unsupported | Code::AlreadyExists) {
            return node.cluster.refuse(error);
        }
        node.fail(error);
        // Nothing has failed that a pause could mend, if the incarnation has only made way.
        let pause = if promises.is_some() { RESTART_PAUSE / 25 } else { RESTART_PAUSE };
        sleep(pause).await;
        // All that may still write to the folder holds the replica.
        while Arc::strong_count(&replica) > 1 {
            sleep(pause).await;
        }
    }
}

async fn one_incarnation(
    node: &Arc<Node>,
    folder: &str,
    replica: Arc<Replica>,
    handed_on: &mut Option<Promises>,
) -> Result<Infallible> {
    let promises = handed_on.take();
    let forced_entry = node.forced_entry.lock().take();
    let (view, mut salvage) = read_disk(node, folder, replica.clone()).await?;
    let has_new_partner =
        forced_entry.is_some_and(|(last, entry)| salvage.append_after(last, entry));
    if view.is_none() && salvage.true_end().is_none() && node.cluster.seeds.is_empty() {
        tracing::error!(
            "{folder} is missing or empty: put it back, or give this node seeds that have it"
        );
    }
    let (host, path, fresh) = (node.host.clone(), folder.to_owned(), replica.clone());
    let start_afresh = move || -> Result<_> {
        let view = view.map_or_else(|| fresh.empty_view(), Ok)?;
        fresh.checkpoint(&view)?;
        fresh.keep_only(&view)?;
        let origin = Origin::of(&host, &path);
        Ok((Arc::new(view), Log::rewrite(&host, &path, &salvage)?, salvage, origin))
    };
    let (view, segments, salvage, origin) = node.suspect_index(node.host.io(start_afresh).await)?;

    let seen = node.cluster.high_water_mark.seen();
    let observed = salvage.unapplied(seen, &view.head.state.timeline_ids).map(|id| (id, seen));
    let loaded = IncarnationNumbers::load(&node.host, folder, node.config.me.id).await;
    let excused = excused::take(node).await;
    let (log, writer) = Log::open(node.host.clone(), folder, salvage, segments);
    let ((report, written), writing) = (oneshot::channel(), replica.clone());
    node.host.spawn(async move { drop((report.send(writer.await), writing)) });
    let machine = Machine {
        node: node.clone(),
        replica: replica.clone(),
        view: view.clone(),
        watchdog: log.watchdog.clone(),
    };
    let lease = *node.lease.lock();
    let (peers, config) =
        (Peers::new(node.clone(), log.clone()), raft_config(&node.config, lease)?);
    let raft = Raft::build(node.config.me.id, config, peers, log.clone(), machine).await;
    let is_unbroken =
        !has_new_partner && node.left_off.lock().is_some_and(|end| log.last() >= Some(end));
    let campaigns_at = promises.as_ref().and_then(|it| it.campaigns_at);
    let (standing, incarnation_numbers) = match promises {
        Some(promises) if !has_new_partner && promises.are_kept_by(&log) => {
            (Standing::Sound, promises.incarnation_numbers)
        }
        _ => (Standing::Suspect, loaded),
    };
    let incarnation = Arc::new(Incarnation {
        raft: raft.map_err(unavailable)?,
        log,
        replica,
        standing: Mutex::new(standing),
        transfers: Transfers::default(),
        log_cut: watch::Sender::default(),
        detector: FailureDetector::default(),
        disk_pace: DiskPace::default(),
        raft_lease: lease,
        has_measured_in_vain: AtomicBool::new(false),
        fitting_lease: node.lease.clone(),
        is_rotten: AtomicBool::new(false),
        has_missed_seeds: AtomicBool::new(false),
        timeline_id: TimelineId::drawn(node.host.random()),
        service: RwLock::default(),
        is_unbroken,
        prospect: AsyncMutex::default(),
        may_go_on: AtomicBool::new(has_new_partner),
        excused,
        is_copy: origin == Origin::Copy,
        refused: Mutex::default(),
        incarnation_numbers,
        observed,
    });
    let living = node.begin(incarnation.clone(), view);
    incarnation.raft.run();

    let take_part = async {
        if standing != Standing::Sound {
            come_back(node, &incarnation).await?;
        }
        incarnation.raft.runtime_config().elect(true);
        let campaign = async {
            if let Some(at) = campaigns_at {
                sleep_until(at).await;
                if node.leader.borrow().is_none() {
                    let _ = incarnation.raft.trigger().elect(false).await;
                }
            }
        };
        tokio::join!(
            biased;
            campaign,
            voters::tend(node, &incarnation),
            make_way_for_faster_disks(node, &incarnation),
            watch_over_leaders(node, &incarnation),
            testify_until_accepted(node),
            origin.keep_declaring(&node.host, folder),
        );
        Ok(())
    };
    let mut is_outgrown = false;
    let ended = tokio::select! {
        biased;
        ended = written => ended.unwrap_or(Ok(())),
        error = node.interrupted() => Err(error),
        error = give_way_to_twin(node, &incarnation) => Err(error),
        never = incarnation.incarnation_numbers.keep_saved() => never,
        never = greet_the_silent(node, &incarnation) => never,
        never = tidy_up(node, &incarnation) => never,
        error = outgrown(node, &incarnation) => {
            is_outgrown = true;
            Err(error)
        }
        ended = scrub(node, &incarnation) => ended,
        ended = watch_leader(node, &incarnation) => ended,
        ended = take_part => ended,
    };
    drop(living);
    let _ = incarnation.raft.shutdown().await;
    *node.left_off.lock() = incarnation.log.last_synced().filter(|_| incarnation.remembers());
    *handed_on = Promises::of(node, &incarnation).filter(|_| is_outgrown);
    Err(ended.err().unwrap_or_else(|| unavailable("stopped")))
}

/// Tells the node who leads, until Raft stops.
async fn watch_leader(node: &Node, incarnation: &Incarnation) -> Result<()> {
    let mut metrics = incarnation.raft.server_metrics();
    loop {
        let leader: Option<NodeId> = metrics.borrow_watched().current_leader;
        if node.leader.send_if_modified(|known| std::mem::replace(known, leader) != leader)
            && let Some(leader) = leader
        {
            node.has_just_founded.store(false, Relaxed);
            // The requests that waited for this leader need not wait for a beat as well.
            node.ticks.join_in();
            tracing::info!(%leader, "the ledger has a leader");
        }
        if metrics.changed().await.is_err() {
            let state = incarnation.raft.metrics().borrow_watched().running_state.clone();
            return state.map_err(|fatal| Error::new(Code::Disk, fatal.to_string()));
        }
    }
}

fn raft_config(config: &Config, lease: Duration) -> Result<Arc<openraft::Config>> {
    let beat_ms = config.heartbeat.as_millis() as u64;
    let lease_ms = lease.as_millis() as u64;
    let raft = openraft::Config {
        heartbeat_interval: config.heartbeat_considered_every().as_millis() as u64,
        heartbeat_min_interval: Some(config.heartbeat_skipped_within().as_millis() as u64),
        election_timeout_min: lease_ms * 2 / 5,
        election_timeout_max: lease_ms,
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // A leader that hears no quorum falls silent, so that those who still hear it move on.
        quorum_loss_probe_interval: Some(3 * lease_ms),
        removed_leader_step_down: StepDownPolicy::After(beat_ms),
        allow_log_reversion: Some(true),
        backoff: Some(format!("{beat_ms}ms")),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(config.checkpoint_entries),
        max_in_snapshot_log_to_keep: 2 * config.checkpoint_entries,
        ..Default::default()
    };
    let invalid = |error| Error::new(Code::Unsupported, format!("the ledger's settings: {error}"));
    raft.validate().map(Arc::new).map_err(invalid)
}
