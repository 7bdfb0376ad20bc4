//! A replica as the rest of the node uses it.

mod batches;
mod members;
mod upgrade;
mod writes;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use openraft::async_runtime::WatchReceiver;
use tallyfold_host::Host;
use tallyfold_model::{Catalog, Error, Layout, NodeId, Result, Snapshot, Token, TokenHash};
use tallyfold_net::Net;
use tokio::time::{sleep, timeout};

use self::members::stay_a_member;
pub(crate) use self::writes::check_producer;
use crate::{
    Beat, Config, Fences, LedgerHead, Outdated, Storage,
    cluster::{Cluster, Join},
    consensus, feed,
    node::Node,
    retention,
    rules::{Change, Command, Done, TokenChange, are_settled, unexpected},
    sealing, tails,
    ticks::{self, Lane, Ticks},
    time,
};

/// This node's replica of the ledger. Cheap to clone.
///
/// Whatever needs the leader tries again through elections until the caller stops waiting, and takes
/// effect at most once. Whatever does not reads this replica, which may lag: call
/// [`newest`](Self::newest) first.
#[derive(Clone)]
pub struct Ledger(pub(crate) Arc<Node>);

impl Ledger {
    /// Returns at once. The replica finds its cluster, joins it and catches up by itself.
    pub async fn start(config: Config, host: Host, net: Net, storage: Storage) -> Result<Self> {
        let cluster = Cluster::open(&config, "replica", host, net).await?;
        cluster.serve_hello();
        Ok(Self::start_in(cluster, config, storage))
    }

    pub(crate) fn start_in(cluster: Arc<Cluster>, config: Config, storage: Storage) -> Self {
        let host = cluster.host.clone();
        let (ticks, queue) = Ticks::new(config.tick);
        let node = Arc::new(Node::new(config, storage, cluster, ticks));
        consensus::serve(&node);
        ticks::serve(&node);
        feed::serve(&node);
        crate::exceptions::listing::serve(&node);
        tails::serve(&node);
        crate::audit::serve(&node);
        time::start(&node);
        retention::start(&node);
        sealing::start(&node);
        node.serve(
            |node, _, Join { member, region, seen, has_moved, needs_fence, supported }| async move {
                node.note_observer(member.id, seen);
                if has_moved {
                    node.hear_moved_observer(member.id, seen);
                }
                node.hear_observer(member.id, seen).await?;
                let (ledger, id) = (Self(node), member.id);
                ledger.version().active.map_or(Ok(()), |active| supported.require(active))?;
                ledger.admit(member, region, has_moved, needs_fence).await?;
                ledger.declare(id, supported.newest).await
            },
        );
        host.spawn_consensus(consensus::live(node.clone()));
        host.spawn_consensus(ticks::run(node.clone(), queue));
        host.spawn(stay_a_member(node.clone()));
        if node.config.me.roles.gateway {
            host.spawn_consensus(consensus::stay_within_reach(node.clone()));
            host.spawn_consensus(crate::isolation::watch(node.clone()));
        }
        Self(node)
    }

    /// Whether this node belongs to a cluster.
    pub fn is_founded(&self) -> bool {
        self.0.cluster.id.initialized()
    }

    /// Whether this replica is between two incarnations, or has yet to apply again what the last
    /// one had.
    pub fn is_restarting(&self) -> bool {
        let furthest = self.0.furthest();
        !self.0.view().is_ok_and(|view| view.head.snapshot() >= furthest)
    }

    /// Whether this replica has made up for all that it may have forgotten, hears from a leader, and
    /// has a sound disk.
    pub fn is_caught_up(&self) -> bool {
        self.0.incarnation().is_ok_and(|incarnation| {
            incarnation.is_sound() && incarnation.is_in_touch() && incarnation.has_sound_disk()
        }) && self.0.check_memory().is_ok()
    }

    /// Why the ledger answers nothing, if it has forgotten entries or cannot tell whether it has.
    pub fn why_stopped(&self) -> Option<Error> {
        self.0.check_memory().err()
    }

    /// Whom a voter that has restarted waits for, if any does. The others may be serving without it.
    pub fn why_waiting(&self) -> Option<Error> {
        self.0.why_waiting()
    }

    /// Why this replica does not run just now, if it does not. It starts again by itself.
    pub fn why_failed(&self) -> Option<Error> {
        self.0.incarnation().err()
    }

    /// Returns only if this node can never take part, with the reason.
    pub async fn refused(&self) -> Error {
        self.0.cluster.refusal.wait().await.clone()
    }

    /// What must be quarantined before the next start, if that is why this node was
    /// [refused](Self::refused).
    pub fn outdated(&self) -> Option<Outdated> {
        self.0.cluster.high_water_mark.outdated.get().copied()
    }

    /// Has a ledger go on that has stopped because it has forgotten entries. They are then lost for
    /// good, and each node that saw any of them is [refused](Self::refused) until its data has been
    /// quarantined. A ledger that only waits for members goes on without their word. On a replica
    /// whose log has a hole that nobody can fill, it only gives up the rest of that log.
    pub async fn accept_loss(&self) -> Result<()> {
        self.0.accept_loss().await
    }

    /// A snapshot that holds all that was acknowledged anywhere before this call. This replica has
    /// applied it.
    pub async fn newest(&self) -> Result<Snapshot> {
        self.0.linearizable_read(Lane::Regular).await
    }

    /// The same without waiting for the next tick, at the price of messages of its own.
    pub async fn newest_at_once(&self) -> Result<Snapshot> {
        self.0.linearizable_read(Lane::Express).await
    }

    /// When this replica's ticks leave, if a steady load has put them so far apart that it pays to aim at them.
    pub fn beat(&self) -> Option<Beat> {
        self.0.ticks.beat().filter(|beat| beat.period() > crate::period::SHORT)
    }

    /// Returns once this replica has applied its last tick and sent that to the workers that follow it, or
    /// soon anyhow. A query that overtook the first would leave nothing for the next tick's to reuse, and
    /// one that overtook the second would make each worker ask for it.
    pub async fn news_sent(&self) {
        const LONGEST_APPLYING: Duration = Duration::from_millis(50);
        let answered = self.0.ticks.last_answered();
        if self.applied() < answered {
            let _ = timeout(LONGEST_APPLYING, self.reached(answered)).await;
        }
        self.0.bells.answered().await;
    }

    /// Returns once most voters have been out of reach, and not merely slow to agree. That is after
    /// `patience` at the earliest.
    pub async fn cut_off(&self, patience: Duration) {
        loop {
            let half = patience / 2;
            sleep(half).await;
            let asked = consensus::reaches_quorum(&self.0, self.voters(), half);
            if let (false, ()) = tokio::join!(biased; asked, sleep(half)) {
                return;
            }
        }
    }

    /// A timeout that was meant for near nodes, with some round trips added if the voters are far from this one.
    pub fn stretched(&self, timeout: Duration) -> Duration {
        self.0.stretched(timeout)
    }

    /// How late this node's timers have fired in the last few seconds.
    pub fn scheduling_lag(&self) -> Duration {
        self.0.cluster.scheduling_lag.get()
    }

    /// How far this replica has come.
    pub fn applied(&self) -> Snapshot {
        *self.0.applied.borrow()
    }

    /// Waits until this replica has applied a snapshot.
    pub async fn reached(&self, snapshot: Snapshot) {
        self.0.reached(snapshot).await;
    }

    /// The newest state of this replica, all of one snapshot.
    pub fn head(&self) -> LedgerHead {
        self.0.head()
    }

    /// The number that tells this cluster from others. It waits until this node belongs to one.
    pub async fn cluster_id(&self) -> u32 {
        self.0.cluster.id.wait().await.0
    }

    /// The tables and views.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.0.state(|state| state.definitions.catalog.clone())
    }

    /// The nodes and partitions.
    pub fn layout(&self) -> Arc<Layout> {
        self.0.state(|state| state.membership.layout.clone())
    }

    /// The writers that may still commit.
    pub fn fences(&self) -> Arc<Fences> {
        self.0.state(|state| state.fences.clone())
    }

    /// The tokens that clients may use.
    pub fn tokens(&self) -> Arc<BTreeMap<TokenHash, Token>> {
        self.0.state(|state| state.tokens.by_hash.clone())
    }

    /// The leader, unless this replica has not heard from one lately.
    pub fn leader(&self) -> Option<NodeId> {
        let leader = *self.0.leader.borrow();
        leader.filter(|_| self.0.incarnation().is_ok_and(|incarnation| incarnation.is_in_touch()))
    }

    /// How many elections the cluster has held, as far as this replica knows. This is Raft's term, so
    /// it includes hand-overs and elections that nobody won.
    pub fn elections(&self) -> u64 {
        let term = self
            .0
            .incarnation()
            .map(|incarnation| incarnation.raft.metrics().borrow_watched().current_term);
        term.unwrap_or(0) % (1 << consensus::ELECTION_BITS)
    }

    /// If this node leads, has another take over, so that no request is lost and sent again when this
    /// one stops.
    pub async fn step_down(&self) -> Result<()> {
        consensus::step_down(&self.0, &*self.0.incarnation()?).await
    }

    /// The replicas that vote.
    pub fn voters(&self) -> Vec<NodeId> {
        let Ok(incarnation) = self.0.incarnation() else { return Vec::new() };
        incarnation.raft.metrics().borrow_watched().membership_config.voter_ids().collect()
    }

    /// Whether a node has a vote, or has lost it by a change that may yet be undone.
    pub fn may_vote(&self, node: NodeId) -> bool {
        let committed = self.committed_voters();
        self.voters().contains(&node) || committed.is_none_or(|it| it.concat().contains(&node))
    }

    /// Whether no vote has yet to be filled or moved, given which members are
    /// [sound](Self::note_sound_members).
    pub fn are_voters_settled(&self) -> bool {
        let (voters, sound) = (self.voters(), self.0.sound_members.lock().clone());
        self.committed_voters().is_some_and(|committed| committed == [voters.clone()])
            && are_settled(
                &self.layout(),
                &voters.into_iter().collect(),
                &self.0.precautions(),
                |it| sound.contains(&it),
            )
    }

    /// One list, or two while a change is half made.
    fn committed_voters(&self) -> Option<Vec<Vec<NodeId>>> {
        let view = self.0.view().ok()?;
        let lists = view.head.membership.membership().get_joint_config().iter();
        Some(lists.map(|voters| voters.iter().copied().collect()).collect())
    }

    /// On the leader, how many entries of the log each replica lacks. Elsewhere, nothing.
    pub fn lags(&self) -> Vec<(NodeId, u64)> {
        let Ok(incarnation) = self.0.incarnation() else { return Vec::new() };
        let metrics = incarnation.raft.metrics().borrow_watched().clone();
        let lag = |(replica, has): (NodeId, Option<consensus::LogId>)| {
            let last = metrics.last_log_index.unwrap_or(0);
            (replica, last.saturating_sub(has.map_or(0, |id| id.index)))
        };
        metrics.replication.into_iter().flatten().map(lag).collect()
    }

    /// The ledger's steady time in microseconds, which no wall clock and no operator can move.
    pub async fn steady_micros(&self) -> i64 {
        time::anchor(&self.0).await.steady_micros
    }

    /// Whether the steady time is known to have come so far. Only a voter can tell.
    pub async fn has_time_come(&self, steady_micros: i64) -> bool {
        time::agreed_if(&self.0, |now| now.steady_micros >= steady_micros).await.is_some()
    }

    /// A time that has come by the voters' account, in microseconds since 1970. It passes the end of
    /// each token at once, and otherwise lags by up to a minute.
    pub fn recorded_micros(&self) -> i64 {
        self.0.state(|state| state.time.clock.as_ref().map_or(i64::MIN, |it| it.latest_micros()))
    }

    /// The time by which tokens expire, in microseconds since 1970: that of most voters' clocks, or the
    /// ledger's own if that is later. It asks the voters, so it is right from a node's first request on.
    pub async fn micros_for_tokens(&self) -> Result<i64> {
        time::for_tokens(&self.0).await
    }

    /// The time that retention goes by, in microseconds since 1970. It asks the voters.
    pub async fn retention_micros(&self) -> Result<i64> {
        time::for_retention(&self.0).await
    }

    /// How far most voters' wall clocks were lately ahead of the time that retention goes by.
    pub fn clock_gap_micros(&self) -> i64 {
        self.0.state(|state| state.time.clock.as_ref().map_or(0, |clock| clock.gap_micros()))
    }

    /// Has retention go on from this time, in microseconds since 1970.
    pub async fn set_time(&self, micros: i64) -> Result<Snapshot> {
        let correction_micros = micros.saturating_sub(self.steady_micros().await);
        self.change(Change::CorrectTime { correction_micros }).await
    }

    /// How long a table that is dropped through this node can be brought back.
    pub fn undrop_grace(&self) -> Duration {
        self.0.config.undrop_grace
    }

    /// Records a token, unless its name is taken.
    pub async fn add_token(&self, hash: TokenHash, token: Token) -> Result<Snapshot> {
        self.change(Change::Token(TokenChange::Add(hash, token))).await
    }

    /// Forgets the token that has this name. After a long run of revocations it first waits some seconds.
    pub async fn revoke_token(&self, name: String) -> Result<Snapshot> {
        self.0.rest_from_revocations().await;
        self.change(Change::Token(TokenChange::Revoke(name))).await
    }

    async fn change(&self, change: Change) -> Result<Snapshot> {
        self.newest().await?;
        match self.once(change).await? {
            Done::Changed(snapshot) => Ok(snapshot),
            other => Err(unexpected(other)),
        }
    }

    /// Makes a change and waits until this replica shows it. The replica must be up to date.
    async fn once(&self, change: Change) -> Result<Done> {
        self.verdict_on(change, self.applied()).await?
    }

    /// The same. The inner result is the ledger's answer, and the outer fails if none was heard.
    async fn verdict_on(&self, change: Change, basis: Snapshot) -> Result<Result<Done>> {
        let command = Command::Once { nonce: self.0.host.random(), basis, change };
        let (snapshot, mut answers) = self.0.submit(vec![command]).await?;
        self.reached(snapshot).await;
        Ok(answers.remove(0))
    }

    async fn command(&self, command: Command) -> Result<Done> {
        self.0.submit(vec![command]).await?.1.remove(0)
    }
}
