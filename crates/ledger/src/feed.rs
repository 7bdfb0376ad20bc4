//! A replica's side of the feed: it holds a worker's poll until there is news for that worker.
//!
//! The poll says how far the worker has come, so the replica need remember nothing, and any other can
//! answer the next one.
//!
//! News of a batch matters only once a query needs it, and that query most often comes from
//! the very gateway that is polled. So a page lingers until something else goes to the worker, and
//! the next poll leaves with the worker's answer: the feed then sends no packets of its own.
//!
//! Under a steady load such a page would leave with the reply to some commit, and be stale when a query
//! came. So batches then *gather*, and the page is made just as it can leave: with a query, or after a
//! while with any reply, or in the end by itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Catalog, Deletion, Entry, Error, Layout, NodeId, PartitionId, Removals, Result, Shard,
    Snapshot, Span, TableId, Tombstone, Version,
};
use tallyfold_net::Linger;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout, timeout_at},
};

use crate::{
    Cursor, Fences,
    cluster::message,
    exceptions::{self, ExceptionNews},
    high_water_mark::{given_up, rows_are_ahead},
    known_digests::{self, Checksum},
    node::Node,
    rules::{Amendment, Finding, LogPosition, Recorded, TimelineHistory},
    sealing::Epochs,
    storage::{View, encoded_bytes, first_page},
};

/// How long a poll is held when there is no news. It bounds how long a dead replica goes unnoticed.
pub(crate) const HOLD: Duration = Duration::from_secs(2);
/// How long batches gather at least, unless a query needs them, and at most. A worker must learn within a
/// second that it has missed a copy, and the page has yet to travel.
const GATHERING: Range<Duration> = Duration::from_millis(300)..Duration::from_millis(700);
/// How long a poll waits for this replica to get as far as the worker has.
const CATCH_UP_WAIT: Duration = Duration::from_millis(300);
/// The longest that a query waits for pages to be made, so as to leave in one packet with them.
const PAGE_WAIT: Duration = Duration::from_millis(5);
/// The entries of a page, which must arrive within a second even over a slow link. Each partition has
/// an equal share, and exceeds it only to finish a snapshot.
const PAGE_BYTES: usize = 256 << 10;
/// More than a busy ledger makes while a poll is held.
const RECENT_SNAPSHOTS: u64 = 64;
/// The epochs of one shard in a page, at about 70 bytes each.
const PAGE_EPOCHS: usize = 512;
/// Those of all shards together, but each gets one.
const ALL_PAGE_EPOCHS: usize = 32 * PAGE_EPOCHS;
/// After 40 ms a packet would leave anyway, to acknowledge the page. A page's lingering is how much
/// later a replica may learn that it has missed a copy.
const LINGER: Linger =
    Linger { request: Duration::from_millis(30), reply: Duration::from_millis(400) };

#[derive(Serialize, Deserialize)]
pub(crate) struct Follow {
    /// The snapshot of the last page, or none since the worker started.
    pub seen: Option<Snapshot>,
    /// The newest that the worker has seen, in any incarnation.
    pub log_position: LogPosition,
    pub cursor: Cursor,
    /// Until its first page, how far it had followed any shard in earlier incarnations.
    pub followed: Snapshot,
    /// How far the worker knows the epochs of each shard.
    pub listed: BTreeMap<Shard, Snapshot>,
    /// Whether to wait for news.
    pub hold: bool,
    /// Whether this poll and its page may wait for a lift.
    pub may_linger: bool,
    /// Whether the page may leave out its [digests](known_digests).
    pub knows_digests: bool,
}
message!(Follow => Page, 8, Feed, cancellable: true, {
    fn linger(&self) -> Linger {
        if self.may_linger { LINGER } else { Linger::default() }
    }

    fn is_pressing(page: &Page) -> bool {
        page.has_gathered
            || page.catalog.is_some() || page.layout.is_some() || !page.epochs.is_empty()
            || !page.removals.is_empty()
            || page.news.values().any(|news| news.cut.is_some())
    }
});

/// A poll whose page comes with the changes to the worker's [`exceptions`].
#[derive(Serialize, Deserialize)]
pub(crate) struct FollowV12 {
    pub follow: Follow,
    /// Whether new batches are no news until a query needs them, or they have [gathered](GATHERING).
    pub may_gather: bool,
    /// Whether its sender answers no queries, whose answers the poll could leave with.
    #[serde(skip)]
    pub leaves_at_once: bool,
}
message!(FollowV12 => (Page, ExceptionNews), 243, Feed, cancellable: true, {
    const SINCE: Version = Version::V12;

    fn linger(&self) -> Linger {
        let linger = self.follow.linger();
        if self.leaves_at_once { Linger { request: Duration::ZERO, ..linger } } else { linger }
    }

    fn is_pressing((page, _): &Self::Reply) -> bool {
        Follow::is_pressing(page)
    }
});

impl From<Follow> for FollowV12 {
    fn from(follow: Follow) -> Self {
        Self { follow, may_gather: false, leaves_at_once: false }
    }
}

/// The catalog, layout and fences are left out unless they have changed since the last page.
#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    pub through: Snapshot,
    pub log_position: LogPosition,
    /// They come with any catalog or removals, and so reach all that those name.
    pub timeline_ids: Option<TimelineHistory>,
    pub catalog: Option<Arc<Catalog>>,
    pub layout: Option<Amendment>,
    pub fences: Option<Arc<Fences>>,
    /// Only the partitions with news.
    pub news: BTreeMap<PartitionId, News>,
    /// Given if the [digests](known_digests) of the entries are left out.
    pub digests: Option<Checksum>,
    /// Only the shards with new epochs.
    pub epochs: Vec<Epochs>,
    /// Only the tables whose removals have changed for this worker, with the deletions that concern
    /// it. Those that it has been sent are left out, unless the page changes one of its partitions.
    pub removals: BTreeMap<TableId, Removals>,
    /// Whether it has waited enough, or a message waits to leave with it.
    #[serde(skip)]
    pub has_gathered: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct News {
    /// Where the entries end, if the page filled up before its own snapshot.
    pub cut: Option<Snapshot>,
    pub entries: Vec<(TableId, Entry)>,
    pub tombstones: Vec<(TableId, Tombstone)>,
    /// See [`crate::Progress::sealed`].
    pub sealed: BTreeMap<TableId, Snapshot>,
}

/// One bell for each poll that is held, so that a commit wakes only the polls that it concerns.
#[derive(Default)]
pub(crate) struct Bells {
    by_worker: Mutex<BTreeMap<NodeId, Arc<Notify>>>,
    /// The workers whose bells have rung, and whose pages are not yet on their way.
    rung: watch::Sender<BTreeSet<NodeId>>,
    /// When each worker's oldest news came, of that which has been in no page.
    gathering_since: Mutex<BTreeMap<NodeId, Instant>>,
}

/// A poll's bell, until this is dropped.
struct Bell<'a> {
    bells: &'a Bells,
    worker: NodeId,
    notify: Arc<Notify>,
}

impl Bells {
    pub fn ring(&self, workers: impl Iterator<Item = NodeId>) {
        let (bells, mut since) = (self.by_worker.lock(), self.gathering_since.lock());
        let workers = workers.inspect(|&it| _ = since.entry(it).or_insert_with(Instant::now));
        for (worker, bell) in workers.filter_map(|worker| Some((worker, bells.get(&worker)?))) {
            self.rung.send_if_modified(|rung| rung.insert(worker));
            bell.notify_one();
        }
    }

    pub fn ring_all(&self) {
        let workers = Vec::from_iter(self.by_worker.lock().keys().copied());
        self.ring(workers.into_iter());
    }

    /// Returns once every poll that has been woken has its page, or soon anyhow.
    pub async fn answered(&self) {
        if !self.rung.borrow().is_empty() {
            let _ = timeout(PAGE_WAIT, self.rung.subscribe().wait_for(BTreeSet::is_empty)).await;
        }
    }

    /// A worker polls once at a time, so its new bell takes the place of any other.
    fn hang(&self, worker: NodeId) -> Bell<'_> {
        let notify = Arc::new(Notify::new());
        self.by_worker.lock().insert(worker, notify.clone());
        Bell { bells: self, worker, notify }
    }
}

impl Bell<'_> {
    fn gathering_since(&self) -> Option<Instant> {
        self.bells.gathering_since.lock().get(&self.worker).copied()
    }

    /// Says that no query should wait for this worker's page.
    fn silence(&self) {
        self.bells.rung.send_if_modified(|rung| rung.remove(&self.worker));
    }
}

impl Drop for Bell<'_> {
    fn drop(&mut self) {
        let mut bells = self.bells.by_worker.lock();
        if bells.get(&self.worker).is_some_and(|it| Arc::ptr_eq(it, &self.notify)) {
            bells.remove(&self.worker);
        }
        self.silence();
    }
}

type Held = [(PartitionId, Snapshot)];

/// The partitions that a worker holds, each with how far it has followed it.
pub(crate) fn held(
    layout: &Layout,
    worker: NodeId,
    cursor: &Cursor,
) -> impl Iterator<Item = (PartitionId, Snapshot)> {
    let held = layout.partitions.iter().filter(move |(_, p)| p.is_held_by(worker));
    held.map(|(&id, _)| (id, cursor.get(&id).copied().unwrap_or_default()))
}

/// The same as a list, since to find them takes a pass over all partitions.
fn held_in(view: &View, worker: NodeId, follow: &Follow) -> Vec<(PartitionId, Snapshot)> {
    held(&view.head.state.membership.layout, worker, &follow.cursor).collect()
}

pub(crate) fn serve(node: &Arc<Node>) {
    // A worker of version 12 with an empty disk asks so, until its first page tells it the active version.
    node.serve(|node, worker, follow: Follow| async move {
        Ok(answer(node, worker, follow.into()).await?.0)
    });
    node.serve(answer);
}

async fn answer(node: Arc<Node>, worker: NodeId, poll: FollowV12) -> Result<(Page, ExceptionNews)> {
    let FollowV12 { follow, may_gather, .. } = poll;
    node.note_observer(worker, follow.log_position);
    let deadline = Instant::now() + if follow.hold { HOLD } else { Duration::ZERO };
    // A worker must never be told an older layout than it has acted on, even in its last
    // incarnation.
    let seen = match follow.seen {
        Some(seen) => seen,
        None => node.submit(Vec::new()).await?.0,
    };
    let needed = follow.cursor.values().copied().fold(seen.max(follow.followed), Snapshot::max);
    let _ = timeout(CATCH_UP_WAIT, node.reached(needed)).await;
    if node.state(|state| state.timeline_ids.find(follow.log_position)) != Finding::Held {
        node.hear_observer(worker, follow.log_position).await?;
    }
    if follow.seen.is_none() && needed > seen {
        return Err(rows_are_ahead());
    }

    let (bell, mut has_gathered) = (node.bells.hang(worker), false);
    loop {
        node.check_memory()?;
        let view = node.view()?;
        let has_seen_more = view.head.state.timeline_ids.find(follow.log_position) != Finding::Held;
        if view.head.snapshot() < needed || has_seen_more || !node.incarnation()?.is_in_touch() {
            return Err(Error::unavailable("this replica of the ledger is behind"));
        }
        // No timeline shows whether rows beyond its high-water mark are of the history that was
        // given up.
        let has_missed_a_loss =
            follow.log_position.losses < view.head.state.timeline_ids.newest().losses;
        if has_missed_a_loss && follow.log_position.snapshot < follow.followed {
            return Err(given_up(worker));
        }
        let held = held_in(&view, worker, &follow);
        let has_batches = has_new_batches(&view, &held);
        let since = bell.gathering_since().filter(|_| may_gather && has_batches);
        let is_due = has_batches && (since.is_none() || has_gathered);
        if is_due || has_pressing_news(&view, &held, &follow) || Instant::now() >= deadline {
            break;
        }
        drop(view);
        let Some(since) = since else {
            let _ = timeout_at(deadline, bell.notify.notified()).await;
            continue;
        };
        let lift = node.cluster.net.next_lift_to(worker, since + GATHERING.start);
        bell.silence();
        has_gathered = tokio::select! {
            biased;
            _ = timeout_at(deadline.min(since + GATHERING.end), lift) => true,
            () = bell.notify.notified() => false,
        };
    }
    node.bells.gathering_since.lock().remove(&worker);
    let is_brief = is_nearly_level(&*node.view()?, worker, &follow);
    let reader = node.clone();
    let read = move || reader.read_view(needed, |view| page(view, worker, &follow));
    let (page, exceptions) = if is_brief { read() } else { node.host.io(read).await }?;
    Ok((Page { has_gathered, ..page }, exceptions))
}

/// Whether a worker lacks only records that have just been written, and so are in memory. To have another
/// thread read those would cost more than the reading.
fn is_nearly_level(view: &View, worker: NodeId, follow: &Follow) -> bool {
    let is_recent = |(_, after): &(_, Snapshot)| {
        view.head.snapshot().0 <= after.0.saturating_add(RECENT_SNAPSHOTS)
    };
    let held = held_in(view, worker, follow);
    held.iter().all(is_recent)
        && follow.seen.is_some()
        && unlisted(view, &held, follow).next().is_none()
}

fn has_pressing_news(view: &View, held: &Held, follow: &Follow) -> bool {
    let state = &view.head.state;
    Some(state.definitions.catalog.version.max(state.membership.layout.version)) > follow.seen
        || new_removals(view, held, follow).next().is_some()
        || unlisted(view, held, follow).next().is_some()
}

fn has_new_batches(view: &View, held: &Held) -> bool {
    let state = &view.head.state;
    held.iter().any(|&(partition, after)| {
        let retracted = state.retracted.changed_shards(partition, after);
        state.shards.changed_shards(partition, after).chain(retracted).next().is_some()
    })
}

/// The removals of the tables in which something has happened that a worker must know of. A partition
/// that has changed may be new to it, with deletions that it has never been sent.
fn new_removals<'a>(
    view: &'a View,
    held: &'a Held,
    follow: &'a Follow,
) -> impl Iterator<Item = (TableId, Removals)> + 'a {
    let (layout, now) = (&view.head.state.membership.layout, view.head.snapshot());
    let own = move || held.iter().map(|&(partition, _)| partition);
    let stamps = &view.head.state.membership.stamps.partitions;
    let is_unchanged = |seen| own().all(|partition| stamps.get(&partition) <= Some(&seen));
    let seen = follow.seen.filter(|&seen| layout.version <= seen || is_unchanged(seen));
    let by_table = view.head.state.removals.by_table.iter();
    by_table.filter(move |(_, it)| Some(it.version) > seen).filter_map(move |(&table, removals)| {
        let own = Vec::from_iter(own());
        let versions = own.iter().map(|&partition| removals.version_for(partition, now));
        let is_wanted = |deletion: &Deletion| {
            Some(deletion.snapshot) > seen && own.iter().any(|&it| deletion.concerns(it))
        };
        let version = versions.fold(removals.common_version, Snapshot::max);
        (Some(version) > seen).then(|| (table, removals.with_only(is_wanted)))
    })
}

/// The shards that have closed epochs of which a worker has not heard, each with their span.
fn unlisted(view: &View, held: &Held, follow: &Follow) -> impl Iterator<Item = (Shard, Span)> {
    let state = &view.head.state;
    let shards = held.iter().flat_map(|&(id, _)| state.seals.in_partition(id));
    let spans = shards.map(|(shard, seals)| {
        let after = follow.listed.get(&shard).copied().unwrap_or_default();
        (shard, Span { after, through: seals.closed })
    });
    spans.filter(|(_, span)| !span.is_empty())
}

fn epochs(view: &View, shard: Shard, mut span: Span, most: usize) -> Result<Epochs> {
    let epochs = view.with_manifests(shard, view.epochs(shard, span)).take(most + 1);
    let mut epochs: Vec<_> = epochs.collect::<Result<_>>()?;
    let beyond = epochs.drain(most.min(epochs.len())..).next();
    span.through = beyond.map_or(span.through, |next| next.span.after);
    let sealed = view.head.state.seals.of(shard).sealed;
    Ok(Epochs { shard, span, epochs, sealed, is_cut: beyond.is_some() })
}

fn page(view: &View, worker: NodeId, follow: &Follow) -> Result<(Page, ExceptionNews)> {
    let (state, through) = (&view.head.state, view.head.snapshot());
    let held = held_in(view, worker, follow);
    let mut all_news = BTreeMap::new();
    for &(partition, after) in &held {
        let news = news(view, partition, after, PAGE_BYTES.div_ceil(held.len()))?;
        if !news.entries.is_empty() || !news.tombstones.is_empty() || !news.sealed.is_empty() {
            all_news.insert(partition, news);
        }
    }
    let is_new = |version| Some(version) > follow.seen;
    let removals = BTreeMap::from_iter(new_removals(view, &held, follow));
    let needs_timeline_ids = is_new(state.definitions.catalog.version) || !removals.is_empty();
    let shards = unlisted(view, &held, follow).count();
    let most_epochs = (ALL_PAGE_EPOCHS / shards.max(1)).clamp(1, PAGE_EPOCHS);
    let page = Page {
        through,
        log_position: state.timeline_ids.newest(),
        timeline_ids: needs_timeline_ids.then(|| state.timeline_ids.clone()),
        removals,
        has_gathered: false,
        catalog: is_new(state.definitions.catalog.version)
            .then(|| state.definitions.catalog.clone()),
        layout: is_new(state.membership.layout.version).then(|| {
            let membership = &state.membership;
            Amendment::since(
                follow.seen,
                &membership.layout,
                &membership.stamps,
                &membership.version,
            )
        }),
        fences: is_new(state.fences.version).then(|| state.fences.clone()),
        digests: follow.knows_digests.then(|| known_digests::leave_out(&mut all_news)).flatten(),
        news: all_news,
        epochs: unlisted(view, &held, follow)
            .map(|(shard, span)| epochs(view, shard, span, most_epochs))
            .collect::<Result<_>>()?,
    };
    let held = Vec::from_iter(held.into_iter().map(|(partition, _)| partition));
    Ok((page, exceptions::news(view, follow.seen, &held)))
}

/// A partition's next entries and tombstones, of all tables.
fn news(view: &View, partition: PartitionId, after: Snapshot, limit_bytes: usize) -> Result<News> {
    let state = &view.head.state;
    let rest = |news: &News| Span { after, through: news.cut.unwrap_or(view.head.snapshot()) };
    let mut news = News::default();
    for shard in state.shards.changed_shards(partition, after) {
        let sealed = state.seals.of(shard).sealed;
        news.sealed.extend((after < sealed).then_some((shard.table, sealed)));
        let (entries, cut) = view.entries_for_feed(shard, rest(&news), limit_bytes, bytes_of)?;
        news.entries.extend(entries.into_iter().map(|entry| (shard.table, entry)));
        news.cut_at(cut, limit_bytes);
    }
    for shard in state.retracted.changed_shards(partition, after) {
        let (tombstones, cut) =
            first_page(view.tombstones(shard, rest(&news)), limit_bytes, bytes_of)?;
        news.tombstones.extend(tombstones.into_iter().map(|tombstone| (shard.table, tombstone)));
        news.cut_at(cut, limit_bytes);
    }
    Ok(news)
}

fn bytes_of(entry: &impl Recorded) -> usize {
    encoded_bytes(entry)
}

impl News {
    /// Puts the news in order. It ends where the page that was just added is cut, or earlier with the snapshot in
    /// which it reaches a size.
    fn cut_at(&mut self, end_of_page: Option<Snapshot>, limit_bytes: usize) {
        self.entries.sort_by_key(|(_, entry)| entry.snapshot);
        self.tombstones.sort_by_key(|(_, tombstone)| tombstone.snapshot);
        let entries = self.entries.iter().map(|(_, it)| (it.snapshot, bytes_of(it)));
        let tombstones = self.tombstones.iter().map(|(_, it)| (it.snapshot, bytes_of(it)));
        let mut sizes = Vec::from_iter(entries.chain(tombstones));
        sizes.sort_by_key(|&(snapshot, _)| snapshot);
        let mut total = 0;
        let full = sizes.into_iter().find_map(|(snapshot, bytes)| {
            total += bytes;
            (total >= limit_bytes).then_some(snapshot)
        });
        if let Some(cut) = full.into_iter().chain(end_of_page).min() {
            self.entries.retain(|(_, entry)| entry.snapshot <= cut);
            self.tombstones.retain(|(_, tombstone)| tombstone.snapshot <= cut);
            self.cut = Some(cut);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_query_waits_only_for_the_pages_that_are_being_made() {
        let bells = Bells::default();
        let _idle = bells.hang(NodeId(1));
        let woken = bells.hang(NodeId(2));
        bells.ring([NodeId(2), NodeId(3)].into_iter());
        assert!(bells.answered().now_or_never().is_none());
        drop(woken);
        assert!(bells.answered().now_or_never().is_some());
    }
}
