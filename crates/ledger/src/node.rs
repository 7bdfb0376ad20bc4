//! What the parts of one replica share, across its incarnations.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_host::{Gauge, Host, Reserve};
use tallyfold_model::{Code, Error, NodeId, PartitionId, Result, Snapshot};
use tokio::sync::{SetOnce, watch};

use crate::{
    Config, LedgerHead, Outdated, Storage,
    cluster::{Cluster, Message},
    consensus::{Incarnation, LogEntry, LogId, PeerReports, Rivals, lease},
    exceptions::listing::Listings,
    feed::Bells,
    high_water_mark::given_up,
    rules::{Change, Command, Finding, State},
    scheduling_lag::SchedulingLag,
    storage::{Salvage, View},
    ticks::{Revocations, Ticks},
};

pub(crate) struct Node {
    pub config: Config,
    pub storage: Storage,
    pub host: Host,
    pub cluster: Arc<Cluster>,
    pub ticks: Ticks,
    pub bells: Bells,
    pub listings: Listings,
    pub rivals: Rivals,
    /// By this a leader is found slow.
    pub machine_lag: SchedulingLag,
    pub peer_reports: PeerReports,
    pub wall_time: crate::wall_time::WallTime,
    /// See [`crate::Ledger::note_sound_members`].
    pub sound_members: Mutex<BTreeSet<NodeId>>,
    /// Those whose disks lack the ledger's reserve, and when that was noted.
    pub without_reserve: Mutex<(BTreeSet<NodeId>, Option<tokio::time::Instant>)>,
    /// Whether this node's disk did at the last look.
    pub lacks_reserve: AtomicBool,
    /// A place for each key whose owners it is changing.
    pub keys_in_flight: Gauge,
    /// How many of a gateway's [probes](crate::isolation) in a row have reached no majority.
    pub isolation: Mutex<crate::isolation::Isolation>,
    /// The one that its links call for, and that the next incarnation gives to Raft.
    pub lease: Arc<Mutex<Duration>>,
    /// The lease that its links call for, if it does without that since it only follows.
    pub spared_lease: Mutex<Duration>,
    pub leader: watch::Sender<Option<NodeId>>,
    /// Goes back when a new incarnation starts from a checkpoint.
    pub applied: watch::Sender<Snapshot>,
    /// The running incarnation and its newest view, or why there is none.
    current: Mutex<Result<(Arc<Incarnation>, Arc<View>)>>,
    /// The newest state that any incarnation has reached, so that the catalog and layout never go
    /// back.
    furthest: Mutex<(Snapshot, State)>,
    /// When that state gained its last revocations of tokens.
    pub revocations: Mutex<Option<Revocations>>,
    /// Whether this process has founded the cluster and has yet to see a leader, so that nobody knows more.
    pub has_just_founded: AtomicBool,
    /// Where the log ended in the last incarnation, if that had forgotten nothing.
    pub left_off: Mutex<Option<LogId>>,
    /// A change of voters that the next incarnation appends by an operator's word, and the entry before it.
    pub forced_entry: Mutex<Option<(Option<LogId>, LogEntry)>>,
    /// Why this replica follows no leader.
    dissent: SetOnce<Error>,
    /// Why the running incarnation must end.
    interruption: watch::Sender<Option<Error>>,
    /// What is left of a log with holes, while that keeps an incarnation from beginning.
    pub damaged_log: Mutex<Option<Arc<Salvage>>>,
    /// Whether an operator has given up what lies beyond those holes.
    pub is_damage_accepted: AtomicBool,
    /// See [`crate::Ledger::hold_for_backup`].
    pub backup_hold_ends: Mutex<Option<tokio::time::Instant>>,
    /// See [`crate::Ledger::hold_for_write`].
    pub write_holds_end:
        Mutex<std::collections::BTreeMap<tallyfold_model::TableId, tokio::time::Instant>>,
}

/// Lets go of an incarnation when dropped, and so of its files.
pub(crate) struct Living<'a>(&'a Node);

impl Drop for Living<'_> {
    fn drop(&mut self) {
        *self.0.current.lock() = Err(Error::unavailable("the ledger has stopped on this node"));
        self.0.leader.send_replace(None);
        self.0.bells.ring_all();
    }
}

impl Node {
    pub fn new(config: Config, storage: Storage, cluster: Arc<Cluster>, ticks: Ticks) -> Self {
        Self {
            lease: Mutex::new(lease::least(&config)).into(),
            spared_lease: Mutex::default(),
            listings: Listings::within(cluster.host.memory().child(0, config.exceptions_bytes)),
            config,
            storage,
            host: cluster.host.clone(),
            machine_lag: SchedulingLag::of_machine(&cluster.host),
            cluster,
            ticks,
            bells: Bells::default(),
            rivals: Rivals::default(),
            peer_reports: PeerReports::default(),
            wall_time: Default::default(),
            sound_members: Mutex::default(),
            without_reserve: Mutex::default(),
            lacks_reserve: AtomicBool::new(false),
            keys_in_flight: crate::directory::window_of_keys(),
            isolation: Mutex::default(),
            left_off: Mutex::default(),
            forced_entry: Mutex::default(),
            leader: watch::Sender::default(),
            applied: watch::Sender::default(),
            current: Mutex::new(Err(Error::unavailable("the ledger has not started on this node"))),
            furthest: Mutex::default(),
            revocations: Mutex::default(),
            interruption: watch::Sender::default(),
            damaged_log: Mutex::default(),
            backup_hold_ends: Mutex::default(),
            write_holds_end: Mutex::default(),
            is_damage_accepted: AtomicBool::new(false),
            has_just_founded: AtomicBool::new(false),
            dissent: SetOnce::new(),
        }
    }

    /// Answers one kind of message, from nodes of this cluster only.
    pub fn serve<M: Message, F>(self: &Arc<Self>, handler: fn(Arc<Self>, NodeId, M) -> F)
    where
        F: Future<Output = Result<M::Reply>> + Send + 'static,
    {
        self.cluster.serve(self, handler);
    }

    pub fn begin(&self, incarnation: Arc<Incarnation>, view: Arc<View>) -> Living<'_> {
        self.interruption.send_replace(None);
        *self.damaged_log.lock() = None;
        self.is_damage_accepted.store(false, Relaxed);
        *self.current.lock() = Ok((incarnation, view.clone()));
        self.publish(view, None);
        Living(self)
    }

    /// Notes why the last incarnation ended, or the next could not begin.
    pub fn fail(&self, error: Error) {
        let before = std::mem::replace(&mut *self.current.lock(), Err(error.clone()));
        if before.err().as_ref() != Some(&error) {
            tracing::error!(%error, "the ledger has failed on this node, and will start again");
        }
    }

    /// See [`crate::Ledger::stretched`].
    pub fn stretched(&self, timeout: Duration) -> Duration {
        let lease = (*self.lease.lock()).max(*self.spared_lease.lock());
        timeout + lease.saturating_sub(lease::least(&self.config))
    }

    pub fn incarnation(&self) -> Result<Arc<Incarnation>> {
        self.current
            .lock()
            .as_ref()
            .map(|(incarnation, _)| incarnation.clone())
            .map_err(Error::clone)
    }

    pub fn view(&self) -> Result<Arc<View>> {
        self.current.lock().as_ref().map(|(_, view)| view.clone()).map_err(Error::clone)
    }

    /// Reads a view that has reached a snapshot. The read is repeated if a sweep may have taken
    /// records that the view still counts on.
    pub fn read_view<T>(&self, at: Snapshot, read: impl Fn(&Arc<View>) -> Result<T>) -> Result<T> {
        loop {
            let view = self.view()?;
            if view.head.snapshot() < at {
                return Err(Error::unavailable(format!("this node has not reached snapshot {at}")));
            }
            let result = read(&view);
            if self.view()?.head.state.last_discard <= view.head.snapshot() {
                return self.suspect_index(result);
            }
        }
    }

    pub fn furthest(&self) -> Snapshot {
        self.furthest.lock().0
    }

    pub fn head(&self) -> LedgerHead {
        let (snapshot, state) = self.furthest.lock().clone();
        LedgerHead { snapshot, state }
    }

    pub fn state<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        read(&self.furthest.lock().1)
    }

    /// Makes a view the current one, and wakes whom it concerns: the holders of the partitions that
    /// have `grown`, or everyone if that is not known.
    pub fn publish(&self, view: Arc<View>, grown: Option<BTreeSet<PartitionId>>) {
        let (snapshot, state) = (view.head.snapshot(), &view.head.state);
        let high_water_mark = &self.cluster.high_water_mark;
        match state.timeline_ids.find(high_water_mark.seen()) {
            Finding::Held => high_water_mark.see(state.timeline_ids.newest()),
            Finding::Lacking => {}
            Finding::GivenUp => self.cluster.stop_as(Outdated::Rows),
        }
        // Taken first, so that whoever has read the view then finds a catalog that is no older.
        let mut furthest = self.furthest.lock();
        let before = match &mut *self.current.lock() {
            Ok((_, current)) => std::mem::replace(current, view.clone()),
            Err(_) => return,
        };
        let moved = before.head.state.membership.layout.version != state.membership.layout.version;
        let reshaped = moved
            || before.head.state.definitions.catalog.version != state.definitions.catalog.version
            || before.head.state.removals.version() != state.removals.version();
        if furthest.0 < snapshot {
            if furthest.1.membership.layout.version != state.membership.layout.version {
                self.cluster.learn(&state.membership.layout);
                state.membership.version.active.inspect(|&it| self.cluster.net.activate(it));
            }
            if furthest.1.tokens.last_revocation != state.tokens.last_revocation {
                let mut run = self.revocations.lock();
                *run = Some(Revocations::after(*run));
            }
            *furthest = (snapshot, state.clone());
        }
        drop(furthest);
        // The bells come first, so that whoever finds the snapshot applied can wait for its pages.
        match grown.filter(|_| !reshaped) {
            Some(grown) => {
                let partitions =
                    grown.iter().filter_map(|id| state.membership.layout.partitions.get(id));
                self.bells.ring(partitions.flat_map(|partition| partition.holders()));
            }
            None => self.bells.ring_all(),
        }
        self.applied.send_replace(snapshot);
    }

    /// Notes that a leader lacks entries which this replica has applied. Its log may be the last true
    /// one, so it stays as it is.
    pub fn dissent_from(&self, leader: NodeId) -> Error {
        let error = Error::unavailable(format!(
            "the ledger under {leader} has forgotten entries that {} has: stop all nodes, keep the \
             folder `ledger` of just one of these two, move all others away, and start them again",
            self.config.me.id
        ));
        if self.dissent.set(error.clone()).is_ok() {
            tracing::error!(%error, "this replica follows the ledger no further");
        }
        error
    }

    pub fn has_dissented(&self) -> bool {
        self.dissent.initialized()
    }

    /// Fails if this replica knows that the ledger must not answer.
    pub fn check_memory(&self) -> Result<()> {
        self.dissent.get().cloned().map_or(Ok(()), Err)?;
        if self.cluster.high_water_mark.outdated.initialized() {
            return Err(Error::unavailable(given_up(self.config.me.id).message));
        }
        self.state(|state| state.timeline_ids.check())?;
        self.check_inquiries()
    }

    /// A change that is never sent again, so that no answer to it need be remembered.
    pub fn unrepeated(&self, change: Change) -> Command {
        Command::Once { nonce: self.host.random(), basis: Snapshot(u64::MAX), change }
    }

    /// The space that a replica keeps on its disk, if any.
    pub fn reserve_bytes(&self) -> Option<u64> {
        Some(
            self.config.reserved_bytes? + 2 * self.view().map_or(0, |view| view.index.size_bytes()),
        )
    }

    /// Keeps space on the disk for the ledger, without which nothing could free any.
    pub async fn reserve_space(&self) {
        let (Some(bytes), disk) = (self.reserve_bytes(), self.host.clone()) else { return };
        let keep = move || disk.reserve(Reserve { paths: &["ledger/", "witness/"], bytes });
        self.lacks_reserve.store(!self.host.io(keep).await, Relaxed);
    }

    pub async fn reached(&self, snapshot: Snapshot) {
        let _ = self.applied.subscribe().wait_for(|applied| *applied >= snapshot).await;
    }

    /// Passes on the result of using the index. If that shows damage, this incarnation ends, and
    /// the next does without the index.
    pub fn suspect_index<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(error @ Error { code: Code::Corrupt, .. }) = &result {
            self.interruption.send_replace(Some(error.clone()));
        }
        result
    }

    /// Whether the index has been found damaged since this was last asked.
    pub fn take_index_damage(&self) -> bool {
        self.interruption.send_replace(None).is_some_and(|error| error.code == Code::Corrupt)
    }

    /// Ends the running incarnation. The next begins from what the disk holds.
    pub fn interrupt(&self, why: Error) {
        self.interruption.send_modify(|first| _ = first.get_or_insert(why));
    }

    pub async fn interrupted(&self) -> Error {
        let mut why = self.interruption.subscribe();
        let found = why.wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        found.expect("the sender is part of this node")
    }
}
