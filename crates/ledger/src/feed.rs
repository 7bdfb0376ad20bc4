//! A replica's side of the feed: it holds a worker's poll until there is news for that worker.
//!
//! The poll says how far the worker has come, so the replica remembers nothing and any other can
//! answer the next one.
//!
//! News of a batch matters only once a question needs it, and that question most often comes from
//! the very gateway that is polled. So a page lingers until something else goes to the worker, and
//! the next poll leaves with the worker's answer: the feed then sends no packets of its own.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Catalog, Entry, Error, Layout, NodeId, PartitionId, Result, Shard, Snapshot, Span, TableId,
};
use tallyfold_net::Linger;
use tokio::{
    sync::Notify,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    Cursor, Fences,
    cluster::message,
    node::Node,
    rules::Amendment,
    sealing::Epochs,
    storage::{View, encode},
};

/// How long a poll is held when there is no news. It bounds how long a dead replica goes unnoticed.
pub(crate) const HOLD: Duration = Duration::from_secs(2);
/// How long a poll waits for this replica to get as far as the worker has.
const CATCH_UP_WAIT: Duration = Duration::from_millis(300);
/// The entries of a page, which must arrive within a second even over a slow link. Each partition has
/// an equal share, and exceeds it only to finish a snapshot.
const PAGE_BYTES: usize = 256 << 10;
/// The epochs of one shard in a page, at about 70 bytes each.
const PAGE_EPOCHS: usize = 512;
/// After 40 ms a packet would leave anyway, to acknowledge the page. A page's lingering is how much
/// later a replica may learn that it has missed a copy.
const LINGER: Linger =
    Linger { request: Duration::from_millis(30), reply: Duration::from_millis(400) };

#[derive(Serialize, Deserialize)]
pub(crate) struct Follow {
    /// The snapshot of the last page, or none since the worker started.
    pub seen: Option<Snapshot>,
    pub cursor: Cursor,
    /// How far the worker knows the epochs of each shard.
    pub listed: BTreeMap<Shard, Snapshot>,
    /// Whether to wait for news.
    pub hold: bool,
    /// Whether this poll and its page may wait for a lift.
    pub may_linger: bool,
}
message!(Follow => Page, 8, Feed, cancellable: true, {
    fn linger(&self) -> Linger {
        if self.may_linger { LINGER } else { Linger::default() }
    }

    fn is_pressing(page: &Page) -> bool {
        page.catalog.is_some() || page.layout.is_some() || !page.epochs.is_empty()
            || page.news.values().any(|news| news.cut.is_some())
    }
});

/// The catalog, layout and fences are left out unless they have changed since the last page.
#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    pub through: Snapshot,
    pub catalog: Option<Arc<Catalog>>,
    pub layout: Option<Amendment>,
    pub fences: Option<Arc<Fences>>,
    /// Only the partitions with news.
    pub news: BTreeMap<PartitionId, News>,
    /// Only the shards with new epochs.
    pub epochs: Vec<Epochs>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct News {
    /// Where the entries end, if the page filled up before its own snapshot.
    pub cut: Option<Snapshot>,
    pub entries: Vec<(TableId, Entry)>,
    /// See [`crate::Progress::sealed`].
    pub sealed: BTreeMap<TableId, Snapshot>,
}

/// One bell for each worker, so that a commit wakes only the polls that it concerns.
#[derive(Default)]
pub(crate) struct Bells(Mutex<BTreeMap<NodeId, Arc<Notify>>>);

impl Bells {
    pub fn ring(&self, workers: impl Iterator<Item = NodeId>) {
        let bells = self.0.lock();
        workers.filter_map(|worker| bells.get(&worker)).for_each(|bell| bell.notify_waiters());
    }

    pub fn ring_all(&self) {
        self.0.lock().values().for_each(|bell| bell.notify_waiters());
    }
}

/// The partitions that a worker holds, each with how far it has followed it.
pub(crate) fn held(
    layout: &Layout,
    worker: NodeId,
    cursor: &Cursor,
) -> impl Iterator<Item = (PartitionId, Snapshot)> {
    let held = layout.partitions.iter().filter(move |(_, p)| p.is_held_by(worker));
    held.map(|(&id, _)| (id, cursor.get(&id).copied().unwrap_or_default()))
}

pub(crate) fn serve(node: &Arc<Node>) {
    node.serve(|node, worker, follow: Follow| async move {
        let deadline = Instant::now() + if follow.hold { HOLD } else { Duration::ZERO };
        // A worker must never be told an older layout than it has acted on, even in its last life.
        let seen = match follow.seen {
            Some(seen) => seen,
            None => node.submit(Vec::new()).await?.0,
        };
        let needed = follow.cursor.values().copied().fold(seen, Snapshot::max);
        let _ = timeout(CATCH_UP_WAIT, node.reached(needed)).await;

        let bell = node.bells.0.lock().entry(worker).or_default().clone();
        loop {
            let (rung, view) = (bell.notified(), node.view()?);
            if view.head.snapshot() < needed || !node.life()?.is_in_touch() {
                return Err(Error::unavailable("this replica of the ledger is behind"));
            }
            if has_news(&view, worker, &follow) || Instant::now() >= deadline {
                break;
            }
            drop(view);
            let _ = timeout_at(deadline, rung).await;
        }
        let host = node.host.clone();
        host.io(move || node.read(needed, |view| page(view, worker, &follow))).await
    });
}

fn has_news(view: &View, worker: NodeId, follow: &Follow) -> bool {
    let state = &view.head.state;
    Some(state.catalog.version.max(state.layout.version)) > follow.seen
        || held(&state.layout, worker, &follow.cursor)
            .any(|(partition, after)| state.changed_shards(partition, after).next().is_some())
        || unlisted(view, worker, follow).next().is_some()
}

/// The shards that have closed epochs of which a worker has not heard, each with their span.
fn unlisted(view: &View, worker: NodeId, follow: &Follow) -> impl Iterator<Item = (Shard, Span)> {
    let state = &view.head.state;
    let shards = held(&state.layout, worker, &follow.cursor).flat_map(|(id, _)| state.seals_in(id));
    let spans = shards.map(|(shard, seals)| {
        let after = follow.listed.get(&shard).copied().unwrap_or_default();
        (shard, Span { after, through: seals.closed })
    });
    spans.filter(|(_, span)| !span.is_empty())
}

fn epochs(view: &View, shard: Shard, mut span: Span) -> Result<Epochs> {
    let epochs = view.with_manifests(shard, view.epochs(shard, span)).take(PAGE_EPOCHS + 1);
    let mut epochs: Vec<_> = epochs.collect::<Result<_>>()?;
    let beyond = epochs.drain(PAGE_EPOCHS.min(epochs.len())..).next();
    span.through = beyond.map_or(span.through, |next| next.span.after);
    let sealed = view.head.state.seals(shard).sealed;
    Ok(Epochs { shard, span, epochs, sealed, is_cut: beyond.is_some() })
}

fn page(view: &View, worker: NodeId, follow: &Follow) -> Result<Page> {
    let (state, through) = (&view.head.state, view.head.snapshot());
    let held: Vec<_> = held(&state.layout, worker, &follow.cursor).collect();
    let mut all_news = BTreeMap::new();
    for &(partition, after) in &held {
        let news = news(view, partition, after, PAGE_BYTES.div_ceil(held.len()))?;
        if !news.entries.is_empty() || !news.sealed.is_empty() {
            all_news.insert(partition, news);
        }
    }
    let is_new = |version| Some(version) > follow.seen;
    Ok(Page {
        through,
        catalog: is_new(state.catalog.version).then(|| state.catalog.clone()),
        layout: is_new(state.layout.version)
            .then(|| Amendment::since(follow.seen, &state.layout, &state.stamps)),
        fences: is_new(state.fences.version).then(|| state.fences.clone()),
        news: all_news,
        epochs: unlisted(view, worker, follow)
            .map(|(shard, span)| epochs(view, shard, span))
            .collect::<Result<_>>()?,
    })
}

/// A partition's next entries, of all tables, cut at the end of a snapshot if they are too many.
fn news(view: &View, partition: PartitionId, after: Snapshot, limit_bytes: usize) -> Result<News> {
    let bytes_of = |entry: &Entry| encode(entry).len();
    let mut news = News::default();
    for shard in view.head.state.changed_shards(partition, after) {
        let sealed = view.head.state.seals(shard).sealed;
        news.sealed.extend((after < sealed).then_some((shard.table, sealed)));
        let span = Span { after, through: news.cut.unwrap_or(view.head.snapshot()) };
        let entries = view.entries(shard, span, limit_bytes, bytes_of)?;
        news.entries.extend(entries.into_iter().map(|entry| (shard.table, entry)));
        news.entries.sort_by_key(|(_, entry)| entry.snapshot);
        let mut bytes = 0;
        let cut = news.entries.iter().find_map(|(_, entry)| {
            bytes += bytes_of(entry);
            (bytes >= limit_bytes).then_some(entry.snapshot)
        });
        if let Some(cut) = cut {
            news.entries.retain(|(_, entry)| entry.snapshot <= cut);
            news.cut = Some(cut);
        }
    }
    Ok(news)
}
