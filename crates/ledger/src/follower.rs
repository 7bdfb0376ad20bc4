//! A worker's side of the feed.
//!
//! It polls a gateway, since those hear of a commit first, and in its own site if there is one. A
//! replica that fails a poll is asked last for a while.
//!
//! News lingers on its way, and is hurried when someone waits for it. That takes a round trip, so a
//! worker has it sent at once if the gateway is in another site, or if its queries keep coming from
//! elsewhere, as they do in a deep merge tree.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::{
    Attempt, Catalog, Code, Digest, Entry, Error, Layout, Member, NodeId, PartitionId, Removals,
    Result, Shard, Snapshot, Span, TableId, Tombstone,
};
use tallyfold_net::Net;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    Config, Fences, Outdated,
    cluster::{Cluster, Hello, Introduce},
    feed::{Follow, HOLD, Page, held},
    high_water_mark::{AskWorker, LossAccepted, given_up, rows_are_ahead},
    known_digests::KnownDigests,
    lineage::Lineage,
    rules::{Finding, TimelineHistory},
    sealing::Archive,
    tails::{COMPARISON_TIMEOUT, Compare, Tail},
};

const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Replicas that time out one after another may only be far away, so each gets this much longer.
const SLACK_STEP: Duration = Duration::from_millis(500);
const MOST_SLACK_STEPS: u32 = 6;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const SHUNNED_FOR: Duration = Duration::from_secs(5);
/// How long a snapshot that someone waits for may take to arrive, before another replica is asked.
const PATIENCE: Duration = Duration::from_millis(150);
/// After so many polls in a row had to be hurried, none lingers for a while.
const HURRIES_IN_A_ROW: u32 = 4;
const EAGER_FOR: Duration = Duration::from_secs(20);
const TAILS_AT_ONCE: usize = 32;

/// How far a worker has followed each partition. One that is absent is fed from its start.
pub type Cursor = BTreeMap<PartitionId, Snapshot>;

/// What has happened since a [`Cursor`].
#[derive(Clone, Debug)]
pub struct Update {
    /// The snapshot at which the catalog and layout stand. It never goes back.
    pub through: Snapshot,
    /// The tables and views.
    pub catalog: Arc<Catalog>,
    /// The nodes and partitions.
    pub layout: Arc<Layout>,
    /// One for each partition that this worker holds, as a replica or leaving.
    pub partitions: Vec<Progress>,
    /// Given only if every partition's span ends at `through`. A copy that they cover, and that no
    /// entry has named by then, will never count.
    pub fences: Option<Arc<Fences>>,
}

/// One partition's next stretch of the ledger.
#[derive(Clone, Debug)]
pub struct Progress {
    /// The partition.
    pub partition: PartitionId,
    /// From the cursor on. It ends early if there is too much for one update.
    pub span: Span,
    /// Every batch committed in the span, of every table that still exists, in order, unless it is sealed.
    /// The table's tombstones are among them, under [their own id](TableId::tombstones).
    pub entries: Vec<(TableId, Entry)>,
    /// The tombstones of the span, oldest first.
    pub tombstones: Vec<(TableId, Tombstone)>,
    /// The tables whose entries begin only after a later snapshot than the span does, since those
    /// through it are sealed. [`Follower::replay`] gives them.
    pub sealed: BTreeMap<TableId, Snapshot>,
}

/// Follows the ledger for one worker. Cheap to clone.
#[derive(Clone)]
pub struct Follower(Arc<Inner>);

struct Inner {
    cluster: Arc<Cluster>,
    archive: Arc<Archive>,
    lineage: Lineage,
    known: Mutex<Known>,
    changed: Notify,
    expected: watch::Sender<Snapshot>,
    shunned: Mutex<BTreeMap<NodeId, Instant>>,
    hurries: Mutex<Hurries>,
    digests: Mutex<KnownDigests>,
}

#[derive(Default)]
struct Hurries {
    in_a_row: u32,
    eager_until: Option<Instant>,
}

impl Hurries {
    fn note(&mut self, was_hurried: bool) {
        self.in_a_row = if was_hurried { self.in_a_row + 1 } else { 0 };
        if self.in_a_row >= HURRIES_IN_A_ROW {
            *self = Self { in_a_row: 0, eager_until: Some(Instant::now() + EAGER_FOR) };
        }
    }
}

#[derive(Default)]
struct Known {
    seen: Option<Snapshot>,
    /// See [`Follower::note_followed`].
    followed: Snapshot,
    /// Those that the ledger has yet to compare.
    tails: BTreeMap<Shard, Tail>,
    heard: Option<Instant>,
    catalog: Arc<Catalog>,
    layout: Arc<Layout>,
    fences: Arc<Fences>,
    removals: BTreeMap<TableId, Arc<Removals>>,
    timeline_ids: TimelineHistory,
}

impl Follower {
    /// Returns at once. A node that also keeps a [`crate::Ledger`] starts that first.
    pub async fn start(config: Config, host: Host, net: Net) -> Result<Self> {
        let cluster = Cluster::open(&config, "worker", host, net).await?;
        let lineage = Lineage::open(&cluster).await?;
        cluster.serve(&cluster, |cluster, _, AskWorker| async move {
            Ok(cluster.high_water_mark.seen())
        });
        cluster.serve(&cluster, |cluster, _, Introduce(replicas)| async move {
            cluster.learn_of(&replicas);
            Ok(())
        });
        if !config.me.roles.keeps_ledger() {
            cluster.serve_hello();
        }
        let inner = Arc::new(Inner {
            lineage,
            archive: Archive::start(cluster.clone(), config.has_quarantined),
            cluster,
            known: Mutex::default(),
            changed: Notify::new(),
            expected: watch::Sender::default(),
            shunned: Mutex::default(),
            hurries: Mutex::default(),
            digests: Mutex::default(),
        });
        inner.cluster.serve(&inner, |inner, _, LossAccepted(timeline_ids)| async move {
            let Inner { cluster, known, .. } = &*inner;
            // Its rows may be ahead of its high-water mark, which only its first poll shows.
            let is_in_doubt = cluster.has_rows && known.lock().seen.is_none();
            match timeline_ids.find(cluster.high_water_mark.seen()) {
                Finding::Held if !is_in_doubt => cluster.high_water_mark.see(timeline_ids.newest()),
                Finding::Held | Finding::Lacking => {}
                Finding::GivenUp => cluster.stop_as(Outdated::Rows),
            }
            Ok(())
        });
        Ok(Self(inner))
    }

    pub(crate) fn cluster(&self) -> &Cluster {
        &self.0.cluster
    }

    /// Says before the first poll how far the furthest shard on the disk has come. A [`Cursor`] tells
    /// only of the hindmost of each partition.
    pub fn note_followed(&self, snapshot: Snapshot) {
        self.0.known.lock().followed = snapshot;
    }

    /// The snapshot through which the high-water mark says which history the rows on the disk are
    /// of.
    pub fn vouched(&self) -> Snapshot {
        self.0.cluster.high_water_mark.seen().vouched()
    }

    /// Shows before the first poll how a shard ends that is beyond [`Self::vouched`]. If the ledger lists
    /// other batches there, this node gets no update, and is [outdated](Self::outdated).
    pub fn note_tail(&self, tail: Tail) {
        self.0.known.lock().tails.insert(tail.shard, tail);
    }

    /// Says that a new copy has come, whose digest the feed then need not repeat.
    pub fn note_copy(&self, shard: Shard, attempt: Attempt, digest: Digest) {
        self.0.digests.lock().note(shard, attempt, digest);
    }

    /// See [`Follow::followed`].
    fn followed(&self, cursor: &Cursor) -> Snapshot {
        let Known { seen: None, followed, .. } = *self.0.known.lock() else {
            return Snapshot::EMPTY;
        };
        cursor.values().copied().fold(followed, Snapshot::max)
    }

    /// How far each timeline had come at a removal. A ledger that goes back gives snapshots out
    /// again, but not timelines.
    pub fn timeline_ids_leading_to(&self, removal: Snapshot) -> BTreeMap<u32, Snapshot> {
        self.0.known.lock().timeline_ids.leading_to(removal)
    }

    /// How far the ledger surely has the same history as one whose
    /// [timelines](Self::timeline_ids_leading_to) had come so far.
    pub fn shared_with(&self, reached: &BTreeMap<u32, Snapshot>) -> Snapshot {
        self.0.known.lock().timeline_ids.shared_with(reached)
    }

    /// The number that tells this cluster from others, once this node belongs to one.
    pub fn cluster_id(&self) -> Option<u32> {
        self.0.cluster.id.get().map(|id| id.0)
    }

    /// How late this node's timers have fired in the last few seconds.
    pub fn scheduling_lag(&self) -> Duration {
        self.0.cluster.scheduling_lag.get()
    }

    /// Whether no replica has answered lately.
    pub fn is_adrift(&self) -> bool {
        self.0.known.lock().heard.is_none_or(|at| at.elapsed() > 2 * HOLD)
    }

    /// The catalog of the last update.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.0.known.lock().catalog.clone()
    }

    /// The layout of the last update.
    pub fn layout(&self) -> Arc<Layout> {
        self.0.known.lock().layout.clone()
    }

    /// A table's removals as of the last update, with only the deletions that concern this worker.
    pub fn removals(&self, table: TableId) -> Option<Arc<Removals>> {
        self.0.known.lock().removals.get(&table).cloned()
    }

    /// Completes at the first change of catalog or layout after this call.
    pub fn changed(&self) -> impl Future<Output = ()> + Send {
        self.0.changed.notified()
    }

    /// The next entries of a shard, from the manifest of the first epoch that ends after a snapshot.
    /// They are all those of the span that is returned, except for some that [`Self::catalog`] shows
    /// not to count. Waits until the manifest is here, and fails if the shard is no longer held.
    pub async fn replay(&self, shard: Shard, after: Snapshot) -> Result<(Span, Vec<Entry>)> {
        self.0.archive.replay(shard, after).await
    }

    /// How many batches are in the manifests that this worker lacks of a partition, as of the last
    /// update. It is `None` until the feed has named them all.
    pub fn lacking_in_manifests(&self, partition: PartitionId) -> Option<u64> {
        self.0.archive.lacking(partition)
    }

    /// Whether this worker lacks any manifest of a shard.
    pub fn lacks_manifests(&self, shard: Shard) -> bool {
        self.0.archive.lacks_any(shard)
    }

    /// The snapshot through which this worker has every manifest of a shard.
    pub fn manifested(&self, shard: Shard) -> Snapshot {
        self.0.archive.manifested(shard)
    }

    /// Returns only if this node can never take part, with the reason.
    pub async fn refused(&self) -> Error {
        self.0.cluster.refusal.wait().await.clone()
    }

    /// See [`crate::Ledger::outdated`].
    pub fn outdated(&self) -> Option<Outdated> {
        self.0.cluster.high_water_mark.outdated.get().copied()
    }

    /// Says that someone is waiting for a snapshot. It is hurried, and if it still does not come soon,
    /// another replica is asked.
    pub fn expect(&self, snapshot: Snapshot) {
        if Some(snapshot) > self.0.known.lock().seen {
            self.0.expected.send_modify(|expected| *expected = snapshot.max(*expected));
        }
    }

    /// Waits for news, or for two seconds without any. Joins the cluster first if need be, and tries
    /// other replicas for as long as it takes. Fails only if this node is refused for good.
    ///
    /// One task calls this in a loop, and nothing else keeps the catalog and layout fresh.
    pub async fn next(&self, cursor: &Cursor) -> Result<Update> {
        let cluster = &self.0.cluster;
        let (mut hold, mut pause, mut silent) = (true, FIRST_PAUSE, None);
        let mut timeouts = 0u32;
        loop {
            if let Some(refusal) = cluster.refusal.get() {
                return Err(refusal.clone());
            }
            if let Some(source) = self.source().filter(|_| cluster.id.initialized()) {
                let slack = SLACK_STEP * timeouts.saturating_sub(1).min(MOST_SLACK_STEPS);
                match self.poll(source, cursor, hold, slack).await {
                    Ok(Some(update)) => {
                        // A replica that had nothing to tell was right to be silent.
                        let is_empty =
                            |it: &Progress| it.entries.is_empty() && it.tombstones.is_empty();
                        if update.partitions.iter().all(is_empty) {
                            self.0.shunned.lock().retain(|&replica, _| Some(replica) != silent);
                        }
                        return Ok(update);
                    }
                    Ok(None) => silent = Some(source),
                    Err(error) if error == given_up(cluster.me.id) => {
                        cluster.stop_as(Outdated::Rows)
                    }
                    Err(error) if error == rows_are_ahead() => {
                        let followed = self.followed(cursor);
                        cluster
                            .high_water_mark
                            .see(cluster.high_water_mark.seen().extended_to(followed));
                    }
                    Err(error) => {
                        timeouts += u32::from(error.code == Code::Timeout);
                        tracing::debug!(%source, %error, "a poll of the ledger failed");
                    }
                }
                hold = false;
                // One that had not failed lately may not have been the last such.
                if self.0.shunned.lock().insert(source, Instant::now()).is_none() {
                    continue;
                }
            }
            // Hundreds of workers must not hammer a ledger that is down, unless it is back.
            let _ = timeout(pause, self.0.expected.subscribe().changed()).await;
            pause = LONGEST_PAUSE.min(2 * pause);
            self.find_replicas().await;
        }
    }

    async fn find_replicas(&self) {
        let cluster = &self.0.cluster;
        if cluster.me.roles.keeps_ledger() {
            // The node's own replica has seen to that.
            let card = cluster.net.call(cluster.me.id, &Hello(None), REPLY_TIMEOUT).await;
            if let Ok(Some(card)) = card {
                let _ = cluster.adopt(&card).await;
            }
        } else {
            cluster.ask_seeds().await;
        }
    }

    /// The replica that is polled: a gateway of this site, unless those have failed lately.
    pub fn source(&self) -> Option<NodeId> {
        let (me, mut shunned) = (&self.0.cluster.me, self.0.shunned.lock());
        shunned.retain(|_, since| since.elapsed() < SHUNNED_FOR);
        let layout = self.layout();
        let best = self.0.cluster.replicas().into_iter().min_by_key(|replica| {
            let Member { id, site, roles, .. } = replica;
            // Workers of one site spread over its gateways.
            let luck = crc32c::crc32c_append(me.id.0, &id.0.to_le_bytes());
            let gone = !layout.members.contains_key(id);
            (shunned.get(id).copied(), gone, !roles.gateway, *site != me.site, *id != me.id, luck)
        });
        best.map(|replica| replica.id)
    }

    /// Gives nothing if a snapshot that is expected does not come.
    async fn poll(
        &self,
        source: NodeId,
        cursor: &Cursor,
        hold: bool,
        slack: Duration,
    ) -> Result<Option<Update>> {
        let cluster = &self.0.cluster;
        let seen = self.0.known.lock().seen;
        if !self.layout().members.contains_key(&cluster.me.id) {
            cluster.join_through(source, slack).await?;
        }
        let is_level = cursor.values().all(|&followed| Some(followed) >= seen);
        let may_linger = hold && is_level && self.can_wait(source, seen);
        let log_position = cluster.high_water_mark.seen();
        let followed = self.followed(cursor);
        let in_full = || Follow {
            seen,
            log_position,
            cursor: cursor.clone(),
            followed,
            listed: self.0.archive.listed(),
            hold: false,
            may_linger: false,
            knows_digests: false,
        };
        let knows_digests = source != cluster.me.id && self.0.digests.lock().are_complete();
        let follow = Follow { hold, may_linger, knows_digests, ..in_full() };
        let mut was_hurried = false;
        // The first poll waits for a read of the newest snapshot.
        let limit =
            REPLY_TIMEOUT + slack + if hold || seen.is_none() { HOLD } else { Duration::ZERO };
        let overdue = async {
            let _ = self.0.expected.subscribe().wait_for(|&expected| Some(expected) > seen).await;
            if may_linger {
                cluster.net.hurry(source);
                was_hurried = true;
            }
            sleep(PATIENCE).await;
            self.0.expected.send_replace(Snapshot::EMPTY);
        };
        let mut page = tokio::select! {
            biased;
            page = cluster.call(source, follow, limit) => page?,
            () = overdue, if hold && seen.is_some() => return Ok(None),
        };
        if may_linger {
            self.0.hurries.lock().note(was_hurried);
        }
        if !self.0.digests.lock().fill_in(&mut page.news, page.digests) {
            page = cluster.call(source, in_full(), REPLY_TIMEOUT + slack).await?;
        }
        // The page moves the high-water mark on, which then vouches for all rows.
        self.compare_tails(source, page.through, slack).await?;
        let catalog = page.catalog.clone().unwrap_or_else(|| self.catalog());
        self.0.lineage.cover(cluster, &catalog, page.log_position).await;
        let was_away = seen.is_some() && self.is_adrift();
        let update = self.take(page, cursor);
        self.give_way_to_twin(&update.layout, was_away);
        Ok(Some(update))
    }

    async fn compare_tails(&self, source: NodeId, newest: Snapshot, slack: Duration) -> Result<()> {
        let Inner { cluster, known, .. } = &*self.0;
        let limit = COMPARISON_TIMEOUT + REPLY_TIMEOUT + slack;
        let compare = |tail: Tail| async move {
            (tail.shard, cluster.call(source, Compare { tail, newest }, limit).await)
        };
        let asked = Vec::from_iter(known.lock().tails.values().cloned().map(compare));
        let mut replies = stream::iter(asked).buffer_unordered(TAILS_AT_ONCE);
        while let Some((shard, differs)) = replies.next().await {
            if differs? {
                let message = format!(
                    "it has batches of {shard} from a history that the ledger has forgotten; \
                     start it again, and it sets its data aside and takes back what still counts"
                );
                let refusal = Error::new(Code::Expired, message).at(cluster.me.id);
                let _ = cluster.high_water_mark.outdated.set(Outdated::Rows);
                cluster.refuse(refusal.clone());
                return Err(refusal);
            }
            known.lock().tails.remove(&shard);
        }
        Ok(())
    }

    /// A machine that was given up for dead may wake, after its node has been started elsewhere.
    fn give_way_to_twin(&self, layout: &Layout, was_away: bool) {
        let cluster = self.0.cluster.clone();
        let Member { id, peer, .. } = &cluster.me;
        if let Some(moved) = layout.members.get(id).filter(|known| known.peer != *peer) {
            cluster.refuse(cluster.twin_at(&moved.peer));
        } else if was_away {
            self.0.cluster.host.spawn(async move {
                if cluster.net.has_twin_at(&cluster.me.peer).await {
                    cluster.refuse(cluster.twin_at(&cluster.me.peer));
                }
            });
        }
    }

    fn can_wait(&self, source: NodeId, seen: Option<Snapshot>) -> bool {
        let is_awaited = Some(*self.0.expected.borrow()) > seen;
        let is_near = self.layout().site(source) == Some(&self.0.cluster.me.site);
        let is_eager = self.0.hurries.lock().eager_until > Some(Instant::now());
        is_near && !is_awaited && !is_eager
    }

    fn take(&self, page: Page, cursor: &Cursor) -> Update {
        let Page {
            through,
            log_position,
            timeline_ids,
            catalog,
            layout,
            fences,
            mut news,
            digests: _,
            epochs,
            removals,
        } = page;
        self.0.cluster.high_water_mark.see(log_position);
        let (changed, has_all_deletions) =
            (catalog.is_some() || layout.is_some(), layout.is_some());
        let mut known = self.0.known.lock();
        if let Some(amendment) = layout {
            amendment.active.inspect(|&version| self.0.cluster.net.activate(version));
            amendment.apply(Arc::make_mut(&mut known.layout));
            self.0.cluster.learn(&known.layout);
        }
        known.catalog = catalog.unwrap_or_else(|| known.catalog.clone());
        known.fences = fences.unwrap_or_else(|| known.fences.clone());
        known.timeline_ids = timeline_ids.unwrap_or_else(|| known.timeline_ids.clone());
        known.seen = Some(through);
        known.heard = Some(Instant::now());
        let Known { catalog, removals: all_removals, .. } = &mut *known;
        for (table, mut removals) in removals {
            let known = all_removals.get(&table).filter(|_| !has_all_deletions);
            let waiting = Span { after: removals.erased, through };
            let waiting = known.into_iter().flat_map(|known| known.deletions_in(waiting));
            removals.deletions.splice(..0, waiting.cloned());
            all_removals.insert(table, Arc::new(removals));
        }
        all_removals.retain(|table, _| catalog.tables.contains_key(table));
        self.0.archive.learn(&known.catalog, &known.layout, epochs);
        if changed {
            self.0.changed.notify_waiters();
        }

        let progress = |(partition, after)| {
            let news = news.remove(&partition).unwrap_or_default();
            let span = Span { after, through: news.cut.unwrap_or(through) };
            Progress {
                partition,
                span,
                entries: news.entries,
                tombstones: news.tombstones,
                sealed: news.sealed,
            }
        };
        let partitions: Vec<_> =
            held(&known.layout, self.0.cluster.me.id, cursor).map(progress).collect();
        let complete = partitions.iter().all(|progress| progress.span.through == through);
        let fences = complete.then(|| known.fences.clone());
        Update {
            through,
            catalog: known.catalog.clone(),
            layout: known.layout.clone(),
            partitions,
            fences,
        }
    }
}
