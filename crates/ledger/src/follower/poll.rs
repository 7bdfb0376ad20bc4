//! One poll for news after another, and what each page makes known.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use tallyfold_model::{Code, Error, Layout, Member, NodeId, Reason, Result, Snapshot, Span};
use tokio::time::{Instant, timeout};

use super::{Cursor, Follower, Inner, Known, Progress, REPLY_TIMEOUT, Update};
use crate::{
    Outdated,
    exceptions::ExceptionNews,
    feed::{Follow, FollowV12, HOLD, Page, held},
    tails::{COMPARISON_TIMEOUT, Compare, Tail},
};

/// Replicas that time out one after another may only be far away, so each gets this much longer.
const SLACK_STEP: Duration = Duration::from_millis(500);
const MOST_SLACK_STEPS: u32 = 6;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// How long a snapshot that someone waits for may take to arrive, before another replica is asked.
const PATIENCE: Duration = Duration::from_millis(150);
/// After so many pages in a row with batches, further ones may gather.
const STEADY_PAGES: u32 = 2;
const TAILS_AT_ONCE: usize = 32;

impl Follower {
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
                    Err(error) if error.is(Reason::SawLostEntries(cluster.me.id)) => {
                        cluster.stop_as(Outdated::Rows)
                    }
                    Err(error) if error.is(Reason::RowsAreAhead) => {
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
        let has_all_copies = self.0.digests.lock().are_complete();
        let knows_digests = source != cluster.me.id && has_all_copies;
        let is_steady = self.0.known.lock().pages_with_batches >= STEADY_PAGES;
        let may_gather = may_linger && has_all_copies && is_steady;
        let follow = Follow { hold, may_linger, knows_digests, ..in_full() };
        let leaves_at_once = !cluster.net.is_being_queried();
        // The first poll waits for a read of the newest snapshot.
        let limit =
            REPLY_TIMEOUT + slack + if hold || seen.is_none() { HOLD } else { Duration::ZERO };
        let mut expected = self.0.expected.subscribe();
        let awaited = expected.wait_for(|&expected| Some(expected) > seen).map(drop);
        let mut call =
            pin!(cluster.call(source, FollowV12 { follow, may_gather, leaves_at_once }, limit));
        let unhurried = tokio::select! {
            biased;
            page = &mut call => Some(page?),
            () = self.0.page_wanted.notified(), if hold => {
                call.set(cluster.call(source, FollowV12::from(in_full()), REPLY_TIMEOUT + slack));
                Some(call.as_mut().await?)
            }
            () = awaited, if hold && seen.is_some() => None,
        };
        let was_hurried = unhurried.is_none() && may_linger;
        if was_hurried && may_gather {
            // No page has been made yet that could be hurried.
            call.set(cluster.call(
                source,
                FollowV12::from(Follow { hold, knows_digests, ..in_full() }),
                limit,
            ));
        } else if was_hurried {
            cluster.net.hurry(source);
        }
        let (mut page, mut exceptions) = match unhurried {
            Some(page) => page,
            None if let Ok(page) = timeout(PATIENCE, &mut call).await => page?,
            None => {
                self.0.expected.send_replace(Snapshot::EMPTY);
                return Ok(None);
            }
        };
        if may_linger {
            self.0.hurries.lock().note(was_hurried);
        }
        if !self.0.digests.lock().fill_in(&mut page.news, page.digests) {
            (page, exceptions) =
                cluster.call(source, FollowV12::from(in_full()), REPLY_TIMEOUT + slack).await?;
        }
        // The page moves the high-water mark on, which then vouches for all rows.
        self.compare_tails(source, page.through, slack).await?;
        let catalog = page.catalog.clone().unwrap_or_else(|| self.catalog());
        self.0.lineage.cover(cluster, &catalog, page.log_position).await;
        let was_away = seen.is_some() && self.is_adrift();
        let update = self.take(page, exceptions, cursor);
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

    fn take(&self, page: Page, exceptions: ExceptionNews, cursor: &Cursor) -> Update {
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
            has_gathered: _,
        } = page;
        self.0.cluster.high_water_mark.see(log_position);
        let changed = catalog.is_some() || layout.is_some();
        let mut known = self.0.known.lock();
        let has_all_deletions = known.seen.is_none()
            || layout.as_ref().is_some_and(|it| it.changes_a_partition_of(self.0.cluster.me.id));
        if let Some(amendment) = layout {
            amendment.active.inspect(|&version| self.0.cluster.net.activate(version));
            amendment.apply(Arc::make_mut(&mut known.layout));
            self.0.cluster.learn(&known.layout);
        }
        let own = held(&known.layout, self.0.cluster.me.id, cursor).map(|it| it.0).collect();
        let span = (known.seen, through);
        self.0.mirroring.change(|it| it.advance(span, own, catalog.as_deref(), exceptions));
        known.catalog = catalog.unwrap_or_else(|| known.catalog.clone());
        known.fences = fences.unwrap_or_else(|| known.fences.clone());
        known.timeline_ids = timeline_ids.unwrap_or_else(|| known.timeline_ids.clone());
        known.seen = Some(through);
        let has_batches = news.values().any(|news| !news.entries.is_empty());
        known.pages_with_batches =
            if has_batches { known.pages_with_batches.saturating_add(1) } else { 0 };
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
        self.0.fed.notify_waiters();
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
