//! A replica as the rest of the node uses it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use openraft::async_runtime::WatchReceiver;
use tallyfold_host::{Host, rest};
use tallyfold_model::{
    Attempt, BatchId, Catalog, Code, Entry, Error, KeySet, Layout, Loss, Member, NodeId,
    PartitionId, RESTORING, Result, Shard, Snapshot, Span, Table, TableId, TableSpec, TimeSpan,
    Token, TokenHash, WriterId, ZoneMap,
};
use tallyfold_net::Net;
use tokio::time::sleep;

use crate::{
    Advance, Beat, Clause, Commit, Config, Fences, IdentitySet, Inventory, LedgerHead, Lost,
    Offsets, Outcome, Outdated, Parts, ShardStatus, Staged, Step, Storage, TableRemovals,
    Transaction,
    cluster::{Card, Cluster, ClusterId, Hello, Introduce, Join},
    consensus, feed,
    high_water_mark::given_up,
    node::Node,
    retention,
    rules::{
        Change, Command, Done, Finding, MembershipChange, State, Stream, TokenChange, are_settled,
        founding_layout, overtaken, taken, unexpected,
    },
    sealing, tails,
    ticks::{self, Lane, Ticks},
    time,
};

const FOUNDER_TIMEOUT: Duration = Duration::from_secs(5);
const FOUNDERS_ASKED_AT_ONCE: usize = 32;
const INTRODUCE_TIMEOUT: Duration = Duration::from_secs(1);
const REJOIN_EVERY: Duration = Duration::from_secs(1);
/// A producer's name is part of a key in the index, which takes only so much. The intake holds new
/// batches to less, but a look-up may come with any name.
const LONGEST_PRODUCER_BYTES: usize = 1024;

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
        tails::serve(&node);
        time::start(&node);
        retention::start(&node);
        sealing::start(&node);
        node.serve(|node, _, Join { member, seen, has_moved, needs_fence }| async move {
            node.note_observer(member.id, seen);
            if has_moved {
                node.hear_moved_observer(member.id, seen);
            }
            node.hear_observer(member.id, seen).await?;
            Self(node).admit(member, has_moved, needs_fence).await
        });
        host.spawn(consensus::live(node.clone()));
        host.spawn(ticks::run(node.clone(), queue));
        host.spawn(stay_a_member(node.clone()));
        if node.config.me.roles.gateway {
            host.spawn(consensus::stay_within_reach(node.clone()));
            host.spawn(crate::isolation::watch(node.clone()));
        }
        Self(node)
    }

    /// Creates a cluster of these nodes, which must be running and belong to none. This node must be
    /// one of them, with the role `ledger`.
    pub async fn init(&self, founders: Vec<Member>) -> Result<()> {
        let Node { cluster, config, host, .. } = &*self.0;
        if !config.me.roles.ledger || !founders.contains(&config.me) {
            let message = format!("{} is not among the founders as a voter", config.me.id);
            return Err(Error::new(Code::BadRequest, message));
        }
        let layout = founding_layout(&founders)?;
        founders.iter().for_each(|founder| cluster.net.learn(founder));
        let ids: Vec<_> = founders.iter().map(|founder| founder.id).collect();
        let check = |id| async move {
            match cluster.net.call(id, &Hello(None), FOUNDER_TIMEOUT).await {
                Ok(None) => Ok(()),
                Ok(Some(_)) => {
                    Err(Error::new(Code::AlreadyExists, format!("{id} is in a cluster")))
                }
                Err(error) if error.code == Code::AlreadyExists => Err(error),
                Err(error) => Err(Error::unavailable(error.message).at(id)),
            }
        };
        check(config.me.id).await?;
        stream::iter(ids).map(check).buffered(FOUNDERS_ASKED_AT_ONCE).try_collect::<()>().await?;

        let replicas = founders.into_iter().filter(|founder| founder.roles.keeps_ledger());
        let card = Card {
            id: ClusterId(host.random() as u32),
            replicas: replicas.collect(),
            speaker: config.me.clone(),
        };
        consensus::found(&self.0, card.id, layout).await?;
        self.0.has_just_founded.store(true, Relaxed);
        cluster.adopt(&card).await?;
        // The cluster now exists. A replica that misses this hears of it from its seeds.
        let offer = Hello(Some(card.clone()));
        let offers: Vec<_> = card
            .replicas
            .iter()
            .map(|to| cluster.net.call(to.id, &offer, FOUNDER_TIMEOUT))
            .collect();
        join_all(offers).await;
        Ok(())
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

    /// Returns once the workers that follow this replica have been sent what it has applied, or soon
    /// anyhow. A query that overtook that news would make each of them ask for it.
    pub async fn news_sent(&self) {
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

    /// The newest time in any batch that a table has had, if it was made before the upgrade to format 4.
    /// A restored table is new, and only a note among its offsets shows otherwise.
    pub fn newest_time_if_old(&self, table: &Table) -> Option<i64> {
        let offsets = self.offsets(table.id);
        let is_noted = [crate::UPGRADE_NOTE, crate::OLD_BACKUP_NOTE]
            .iter()
            .any(|&it| offsets.contains_key(it));
        self.0.state(|state| {
            let newest = state.shards.newest_time(table.id);
            if is_noted {
                return newest.or(Some(table.watermark.0));
            }
            newest.filter(|_| state.timeline_ids.is_before_all(table.created))
        })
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
            && are_settled(&self.layout(), &voters.into_iter().collect(), |it| sound.contains(&it))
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

    /// Each of a table's shards that holds anything at a snapshot. Reads the disk only for those that
    /// have changed since. Here and in all that follows, batches that have expired by now are left out.
    pub fn shards(&self, table: TableId, at: Snapshot) -> Result<Vec<ShardStatus>> {
        self.0.read_view(at.max(self.catalog().version), |view| view.shards(table, at))
    }

    /// Zone maps of the batches in a span that counted at its end, and have expired, been given up
    /// or been erased since. If there are none, all that was read of that span before this call was
    /// whole.
    pub fn lost(&self, table: TableId, span: Span) -> Result<Vec<ZoneMap>> {
        self.0.state(|state| {
            let expired = state.statuses(table)?.filter_map(|status| status.lost(span));
            let erased =
                state.removals.of(table).filter(|removals| span.through < removals.erasing);
            let erased = erased.map(|_| ZoneMap::EVERYTHING);
            let old_rows = (span.through < state.ownership.rows_expired_at(table)).then(|| {
                let last = state.definitions.watermark(table).0.saturating_sub(1);
                ZoneMap { times: Some(TimeSpan { first: i64::MIN, last }), keys: KeySet::Any }
            });
            let given_up = state.given_up_since(table, span);
            Ok(expired.chain(old_rows).chain(given_up).chain(erased).collect())
        })
    }

    /// Zone maps of a span's batches, oldest first and at most `limit`: one for each batch, or for
    /// each sealed epoch that has some. Given-up batches may be among them.
    pub fn zone_maps(&self, shard: Shard, span: Span, limit: usize) -> Result<Vec<ZoneMap>> {
        self.0.read_view(span.through.max(self.catalog().version), |view| {
            view.head.state.statuses(shard.table).map(drop)?;
            view.zone_maps(shard, span, limit)
        })
    }

    /// The first snapshot of a span by which a shard has gained about so many rows, or the span's end.
    pub fn end_of_first_rows(&self, shard: Shard, span: Span, rows: u64) -> Result<Snapshot> {
        let at = span.through.max(self.catalog().version);
        self.0.read_view(at, |view| view.end_of_first_rows(shard, span, rows))
    }

    /// The batch with this identity, and its partition. If that may be sealed its partition is asked,
    /// and it is `Unavailable` if the partition is out of reach.
    pub async fn find(
        &self,
        table: TableId,
        batch: &BatchId,
    ) -> Result<Option<(PartitionId, Entry)>> {
        check_producer(&batch.producer)?;
        self.0.find(table, batch).await
    }

    /// All the parts of that batch that count, in the ledger's order.
    pub async fn find_parts(
        &self,
        table: TableId,
        batch: &BatchId,
    ) -> Result<Vec<(PartitionId, Entry)>> {
        check_producer(&batch.producer)?;
        self.0.find_parts(table, batch).await
    }

    /// The first batches of a span, in order and through the end of some snapshot: about `limit`, or
    /// those of one sealed epoch, for which its partition is asked. None only if the span has none.
    pub async fn entries(&self, shard: Shard, span: Span, limit: usize) -> Result<Vec<Entry>> {
        self.0.entries(shard, span, limit).await
    }

    /// A snapshot through which this replica's disk has no entry of the log any more, nor a key that
    /// such an entry has erased.
    pub fn log_erased_through(&self) -> Snapshot {
        match (self.0.incarnation(), self.0.view().and_then(|view| view.unpurged_through())) {
            (Ok(incarnation), Ok(None)) => incarnation.log_erased_through(),
            _ => Snapshot::EMPTY,
        }
    }

    /// What has been removed from a table, and the means to remove more.
    pub fn removals(&self, table: TableId) -> TableRemovals {
        TableRemovals::new(self.0.clone(), table)
    }

    /// The snapshot at which an epoch of a partition was last closed.
    pub fn last_closing(&self, partition: PartitionId) -> Snapshot {
        let last =
            |state: &State| state.seals.in_partition(partition).map(|(_, it)| it.closed_at).max();
        self.0.state(last).unwrap_or_default()
    }

    /// The snapshot through which a shard's batches are sealed.
    pub fn sealed(&self, shard: Shard) -> Snapshot {
        self.0.state(|state| state.seals.of(shard).sealed)
    }

    /// The newest snapshot that is sealed in any shard.
    pub fn horizon(&self) -> Snapshot {
        let newest =
            |state: &State| state.shards.0.keys().map(|&table| state.seals.horizon(table)).max();
        self.0.state(newest).unwrap_or_default()
    }

    /// About how many batches have yet to be closed in an epoch. It grows while sealing is held up.
    pub fn open_batches(&self) -> u64 {
        self.0.state(State::open_batches)
    }

    /// The batches of a shard of which no holder has a copy, and no worker has quarantined one.
    /// Fails if a node that gives no inventory might have one. `take_inventory` is told whether
    /// entries are wanted.
    pub async fn find_lost<Taking: Future<Output = Result<Inventory>>>(
        &self,
        table: &Table,
        partition: PartitionId,
        take_inventory: impl Fn(NodeId, Span, bool) -> Taking,
    ) -> Result<Lost> {
        self.0.find_lost(table, Shard { table: table.id, partition }, take_inventory).await
    }

    /// Makes those of a shard's manifests again that no holder has, as far as the holders' inventories
    /// list all the batches that count.
    pub async fn reseal<Taking: Future<Output = Result<Inventory>>>(
        &self,
        shard: Shard,
        take_inventory: impl Fn(NodeId, Span, bool) -> Taking,
    ) -> Result<()> {
        self.0.reseal(shard, take_inventory).await
    }

    /// The identities of a table's given-up batches that stay taken, among some of batches that count.
    pub async fn identities_kept_taken(&self, table: TableId) -> Result<IdentitySet> {
        let node = self.0.clone();
        let read =
            move || node.read_view(node.furthest(), |view| view.identities_kept_taken(table));
        self.0.host.io(read).await
    }

    /// Has some identities of a restored table stay taken, although their batches are given up or
    /// will be. It is safe to repeat.
    pub async fn keep_taken(&self, table: TableId, identities: IdentitySet) -> Result<()> {
        self.command(Command::KeepTaken(table, identities)).await.map(drop)
    }

    /// Has batches stop counting, from the snapshot that it returns. `Conflict` if the table has had
    /// other losses since it was as given here, and `Unavailable` if one has been retracted since.
    pub async fn give_up(&self, table: &Table, losses: Vec<Loss>) -> Result<Snapshot> {
        let (last_loss, table) = (table.generation().last_loss, table.id);
        let checked = self.newest().await?;
        for loss in losses.iter().filter_map(Loss::batches) {
            if self.removals(table).have_overtaken(loss, checked).await? {
                return Err(overtaken());
            }
        }
        self.change(Change::CheckedGiveUp { table, last_loss, losses, checked }).await
    }

    /// The partition that a batch should go to, if there is any. Only a producer's first batch with
    /// a `cluster_by` value has to ask the leader.
    pub async fn home(
        &self,
        table: TableId,
        batch: &BatchId,
        zone_map: &ZoneMap,
        rows: u32,
    ) -> Result<Option<PartitionId>> {
        let (stream, seq) = (Stream::of(&batch.producer, zone_map), batch.seq);
        if let Some(home) = self.0.state(|state| state.homes.get(&table)?.find(stream, seq)) {
            return Ok(Some(home));
        }
        match self.command(Command::Claim { table, stream, seq, rows }).await? {
            Done::Home(home) => Ok(home),
            other => Err(unexpected(other)),
        }
    }

    /// The partition that all of a producer's batches go to, if there is just one.
    pub fn home_of_producer(&self, table: TableId, producer: &str) -> Option<PartitionId> {
        self.0.state(|state| state.homes.get(&table)?.of_producer(producer))
    }

    /// Asks that a batch count. `Unavailable` if its identity may be sealed in a partition that is out of reach.
    pub async fn commit(&self, commit: Commit) -> Result<Outcome> {
        self.commit_with(commit.into(), None).await
    }

    /// The same for all its parts, and with a clause. `Conflict` if that does not hold, unless the batch counts already.
    pub async fn commit_with(&self, parts: Parts, clause: Option<Clause>) -> Result<Outcome> {
        check_producer(&parts.batch().producer)?;
        if parts.iter().any(|commit| self.is_misrouted(commit)) {
            return Ok(Outcome::Misrouted(self.0.furthest()));
        }
        let committing = async {
            match (parts.beside, clause) {
                (Some(beside), _) => self.0.commit_rest(parts, beside).await,
                (None, Some(Clause::Replaces(old))) => {
                    self.removals(parts.table()).replace(parts, &old).await
                }
                (None, clause) => self.0.commit(parts, clause).await,
            }
        };
        self.0.unless_resent(committing).await
    }

    /// The offsets of a table's producers.
    pub fn offsets(&self, table: TableId) -> Offsets {
        self.0.state(|state| state.offsets.0.get(&table).cloned().unwrap_or_default())
    }

    /// Moves a producer's offset. `Conflict` if it is at neither end of the move.
    pub async fn advance(&self, advance: Advance) -> Result<Snapshot> {
        check_producer(&advance.producer)?;
        match self.0.unless_resent(self.command(Command::Advance(advance))).await? {
            Done::Changed(snapshot) => Ok(snapshot),
            other => Err(unexpected(other)),
        }
    }

    /// A name for this node's attempts from now on. Fences its earlier ones.
    pub async fn open_writer(&self) -> Result<WriterId> {
        self.newest().await?;
        let node = self.0.config.me.id;
        loop {
            let seen = self.fences().writer_of(node);
            match self.once(Change::ReplaceWriter { node, seen }).await? {
                Done::Writer(writer) => return Ok(writer),
                Done::CheckAgain => continue,
                other => return Err(unexpected(other)),
            }
        }
    }

    /// Fences a writer's attempts below this one, but for those with some serials, which open
    /// transactions have staged.
    pub async fn fence_around(&self, attempt: Attempt, spared: BTreeSet<u64>) -> Result<()> {
        self.command(Command::FenceAround(attempt, spared)).await.map(drop)
    }

    /// Fences all of a writer's attempts.
    pub async fn fence_writer(&self, writer: WriterId) -> Result<()> {
        self.command(Command::FenceWriter(writer)).await.map(drop)
    }

    /// Commits a transaction that has no rows: all of its steps take effect in one snapshot.
    /// `SerializationFailure`, and none does, if another transaction has made one of them invalid.
    pub async fn transact(&self, transaction: Transaction) -> Result<Snapshot> {
        self.transact_with(transaction, Staged::default()).await
    }

    /// The same with rows, which count from that same snapshot. After `InDoubt` it may yet take effect,
    /// and after any other error it never will.
    pub async fn transact_with(
        &self,
        transaction: Transaction,
        staged: Staged,
    ) -> Result<Snapshot> {
        let guards = transaction.steps().iter().filter_map(Step::guard);
        let mut steps = Vec::from_iter(guards.chain(transaction.steps().iter().cloned()));
        if steps.iter().any(Step::declares) {
            steps.extend(self.catalog_bytes().map(Step::CatalogWithin));
        }
        for step in &steps {
            if let Step::Advance { advance, .. } = step {
                check_producer(&advance.producer)?;
            }
        }
        let now_micros = match steps.iter().any(Step::needs_clock) {
            true => Some(time::anchor(&self.0).await.retention_micros),
            false => None,
        };
        // The change needs a recent basis, and a replica that is in touch has one.
        if !self.is_caught_up() {
            self.newest().await?;
        }
        loop {
            let basis = self.applied();
            for Commit { shard, batch, .. } in &staged.commits {
                if self.find(shard.table, batch).await != Ok(None) {
                    return Err(taken(batch));
                }
            }
            let change =
                Change::Transact { steps: steps.clone(), staged: staged.clone(), now_micros };
            return match self.verdict_on(change, basis).await {
                Ok(Ok(Done::Changed(snapshot))) => Ok(snapshot),
                Ok(Ok(Done::CheckAgain)) => {
                    // It may be waiting for a lock.
                    tokio::time::sleep(self.0.config.tick / 16).await;
                    continue;
                }
                Ok(Ok(other)) => Err(Error::in_doubt(unexpected(other))),
                // The rules say that only of a change that is too old for them to know.
                Ok(Err(refusal)) if refusal.code != Code::Unavailable => Err(refusal),
                Ok(Err(error)) | Err(error) => Err(Error::in_doubt(error.message)),
            };
        }
    }

    /// A restore needs more space than its tables had, for a view and for renaming each.
    fn catalog_bytes(&self) -> Option<u64> {
        let (bytes, catalog) = (self.0.config.catalog_bytes?, self.catalog());
        let is_restoring = catalog.tables.values().any(|it| it.spec.name.starts_with(RESTORING))
            || catalog.plain_views.keys().any(|name| name.starts_with(Config::RESTORE_MARKER));
        Some(if is_restoring { bytes + bytes / 8 } else { bytes })
    }

    /// Makes a hidden table, to which an open transaction can send the rows of one that it creates.
    pub async fn reserve_table(&self, spec: TableSpec) -> Result<TableId> {
        let now_micros = time::anchor(&self.0).await.steady_micros;
        let catalog_bytes = self.0.config.catalog_bytes.unwrap_or(u64::MAX);
        match self.once(Change::ReserveTableWithin { spec, now_micros, catalog_bytes }).await? {
            Done::Reserved(id) => Ok(id),
            other => Err(unexpected(other)),
        }
    }

    /// The ledger's steady time in microseconds, which no wall clock and no operator can move.
    pub async fn steady_micros(&self) -> i64 {
        time::anchor(&self.0).await.steady_micros
    }

    /// Whether the steady time is known to have come so far. Only a voter can tell.
    pub async fn has_time_come(&self, steady_micros: i64) -> bool {
        time::agreed_if(&self.0, |now| now.steady_micros >= steady_micros).await.is_some()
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

    /// Marks a node as retiring. It loses its vote, and once removed it can never join again.
    pub async fn retire(&self, node: NodeId) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::Retire(node))).await
    }

    /// The same, but `Conflict` unless three workers and three replicas of the ledger would remain.
    pub async fn retire_if_spare(&self, node: NodeId) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::RetireIfSpare(node))).await
    }

    /// Whether a node has left for good.
    pub fn has_retired(&self, node: NodeId) -> bool {
        self.0.state(|state| state.membership.has_retired(node))
    }

    /// Removes a node that holds no partition. Unless it was retiring, it rejoins if it returns.
    pub async fn remove(&self, node: NodeId) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::Remove(node))).await
    }

    /// Makes a partition. `Conflict` if the id is taken.
    pub async fn add_partition(
        &self,
        partition: PartitionId,
        replicas: Vec<NodeId>,
    ) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::AddPartition { partition, replicas }))
            .await
    }

    /// Begins a new epoch, in which `from` is leaving and `to` is a replica. `Conflict` if the
    /// partition is no longer at `epoch`.
    pub async fn replace_replica(
        &self,
        partition: PartitionId,
        epoch: Snapshot,
        from: Option<NodeId>,
        to: Option<NodeId>,
    ) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::Replace { partition, epoch, from, to }))
            .await
    }

    /// Lets a leaving node delete its copies. `Conflict` if the partition is no longer at `epoch`.
    pub async fn release(
        &self,
        partition: PartitionId,
        epoch: Snapshot,
        node: NodeId,
    ) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::Release { partition, epoch, node })).await
    }

    /// Tells a worker where the replicas are, in case all that it knows of have gone.
    pub async fn introduce_to(&self, worker: NodeId) -> Result<()> {
        let layout = self.layout();
        let replicas = layout.members.values().filter(|member| member.roles.keeps_ledger());
        let introduce = Introduce(replicas.cloned().collect());
        self.0.cluster.call(worker, introduce, self.stretched(INTRODUCE_TIMEOUT)).await
    }

    /// This replica must be up to date.
    async fn admit(&self, mut member: Member, has_moved: bool, needs_fence: bool) -> Result<()> {
        let layout = self.layout();
        // A member is the same with the role `ledger` and without, since a worker may be promoted.
        let would_vote = member.roles.ledger;
        if let Some(known) = layout.members.get(&member.id) {
            member.roles.ledger = known.roles.ledger;
        }
        if let Some(known) = layout.members.get(&member.id)
            && has_moved
            && (&known.site, known.roles) == (&member.site, member.roles)
            && match known.peer == member.peer {
                true => needs_fence,
                false => self.0.cluster.has_left_address(known).await,
            }
        {
            let peer = member.peer.clone();
            self.once(Change::Membership(MembershipChange::Move {
                node: member.id,
                peer,
                seen: layout.version,
            }))
            .await?;
            tracing::info!(node = %member.id, from = known.peer, to = member.peer, "a node has moved");
        }
        if self.0.state(|state| state.membership.has_member(&member))? {
            // An operator has given it the role, or the ledger has forgotten its promotion.
            if would_vote && !member.roles.ledger {
                self.command(Command::Promote(member.id)).await?;
            }
            return Ok(());
        }
        if member.id != self.0.config.me.id && self.layout().members.len() == 1 {
            consensus::check_seeds_for_growth(&self.0).await?;
        }
        self.once(Change::Membership(MembershipChange::Join(member))).await.map(drop)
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

pub(crate) fn check_producer(producer: &str) -> Result<()> {
    if producer.len() <= LONGEST_PRODUCER_BYTES {
        return Ok(());
    }
    let message = format!("a producer's name has at most {LONGEST_PRODUCER_BYTES} bytes");
    Err(Error::new(Code::BadRequest, message))
}

/// Joins once, and again whenever the leader falls silent, which may mean that this node was removed.
/// A replica that has entries which the leader lacks testifies in this way.
async fn stay_a_member(node: Arc<Node>) {
    node.cluster.find().await;
    let mut joined = false;
    while !node.cluster.refusal.initialized() {
        if !joined
            || node.has_dissented()
            || node.incarnation().is_ok_and(|incarnation| !incarnation.is_in_touch())
        {
            let outcome = node.cluster.join(node.stretched(Duration::ZERO)).await;
            joined = outcome.is_ok();
            if joined
                && node.config.seeds.is_empty()
                && node.state(|state| state.membership.layout.members.len()) > 1
            {
                tracing::error!(
                    "give this node seeds, or it founds another cluster if it loses its disk"
                );
            }
            if outcome == Err(given_up(node.config.me.id)) {
                let seen = node.cluster.high_water_mark.seen();
                node.cluster.stop_as(match node.state(|state| state.timeline_ids.find(seen)) {
                    Finding::Held => Outdated::RowsAndLedger,
                    Finding::Lacking | Finding::GivenUp => Outdated::Rows,
                });
            }
        }
        rest(REJOIN_EVERY).await;
    }
}
