//! Writes one old shard anew, a span at a time.
//!
//! The new shard lists what the old one did, and not what the ledger does. If the two differ because the
//! ledger has forgotten batches, the running node must still be able to notice.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyfold_model::{Digest, Entry, Result, Shard, Span};
use tallyfold_store::{
    BatchCopy,
    import::{ShardImport, SpanImport},
};

use super::{
    DescribeShard, ListEntries, OldRows, comparison::Position, leftovers, old_rows::Piece,
};
use crate::{
    Migration,
    format4::store::{Batch, OpenSegment},
    progress::Obstacle,
};

type Positions = Arc<BTreeSet<Position>>;

impl Migration {
    pub(super) async fn rewrite(
        &self,
        old: Arc<OldRows>,
        outvoted: Positions,
        is_in_use: bool,
    ) -> Result<()> {
        let (from, config) = (old.clone(), self.config.store.clone());
        let begin = move || {
            let OldRows { host, shard, files, facts, erasure } = &*from;
            let (table, timeline_ids) = (facts.table.clone(), files.timeline_ids.clone());
            let new =
                ShardImport::begin((host.clone(), config), *shard, table, *erasure, timeline_ids)?;
            new.flushed().map(|done| (new, done))
        };
        let (new, done) = self.host.io(begin).await?;
        let mut unusable = old.files.unusable.clone();
        let mut uncommitted = old.files.log.copies.clone();
        for piece in old.pieces_outside(&done).into_iter().map(Arc::new) {
            let (opening, host) = (piece.clone(), old.host.clone());
            let mut flushed = None;
            if let Some(open) = self.host.io(move || opening.open(&host)).await?
                && let Some(entries) = self.entries_of(&old, &open.listing.batches, is_in_use).await
            {
                open.listing.batches.iter().for_each(|it| _ = uncommitted.remove(&old.name_of(it)));
                let span = new.span(piece.span(), &Vec::from_iter(entries.values().cloned()));
                let (from, outvoted) = (old.clone(), outvoted.clone());
                let put =
                    move || put_all(&from, &open, &entries, &outvoted, &span).map(|it| (span, it));
                let (span, has_all) = self.host.io(put).await?;
                flushed = has_all.then_some(span);
            }
            match (&*piece, flushed) {
                (Piece::Segment(segment), Some(span)) if old.facts.table.is_some() => {
                    span.flush().await?;
                    let (host, path) = (old.host.clone(), segment.path.clone());
                    self.host.io(move || host.remove(&path)).await?;
                }
                (Piece::Segment(segment), None) => unusable.push(segment.path.clone()),
                _ => {}
            }
        }
        // The ledger may have committed these without the old store having heard of it.
        let whole = |((attempt, digest), bytes)| (attempt, Digest(digest), BatchCopy::whole(bytes));
        let finish = move || {
            new.span(Span::default(), &[]).put(uncommitted.into_iter().map(whole).collect())?;
            leftovers::keep(&old.host, old.shard, old.facts.newest, &unusable)
        };
        self.host.io(finish).await
    }

    /// Today's entries of those of some batches that have neither expired nor been given up. The ledger
    /// supplies what format 3 did not list.
    async fn entries_of(
        &self,
        old: &OldRows,
        batches: &[Batch],
        is_in_use: bool,
    ) -> Option<BTreeMap<Position, Entry>> {
        let own = batches.iter().map(|batch| (batch.position(), Entry::from(batch.entry.clone())));
        let mut entries = BTreeMap::from_iter(own);
        let Some(table) = &old.facts.table else { return Some(entries) };
        // A quarantined store may be of another history, of which the table's losses say nothing.
        entries.retain(|_, entry| !is_in_use || table.counts(old.shard.partition, entry));
        let partial = batches.iter().filter(|it| !it.is_entry_whole).map(|it| it.entry.snapshot);
        if let Some((first, through)) = partial.clone().min().zip(partial.max()) {
            for listed in
                self.ledger_entries(old.shard, Span { after: first.previous(), through }).await?
            {
                // A batch that the ledger has forgotten stays without its seq, and never counts.
                let entry = entries.get_mut(&(listed.snapshot, listed.attempt));
                if let Some(entry) = entry.filter(|entry| entry.digest == listed.digest) {
                    *entry = listed;
                }
            }
        }
        Some(entries)
    }

    /// It is `None` if an operator has had this node go on without them.
    async fn ledger_entries(&self, shard: Shard, mut span: Span) -> Option<Vec<Entry>> {
        let mut all = Vec::new();
        while !span.is_empty() {
            let page = match self.peers.ask_ledger(&ListEntries(shard, span)).await {
                Ok(page) => page,
                // An operator's word to a ledger that is out of service must not be taken for one about this.
                Err(_) if self.peers.ask_ledger(&DescribeShard(shard)).await.is_err() => {
                    self.facts(shard).await;
                    continue;
                }
                Err(why) => {
                    let doubt = format!(
                        "some old batches of {shard} cannot be listed ({}), so this node would do without its copies of them",
                        why.message
                    );
                    if self.progress.may_pass(Obstacle::Doubt(doubt)).await {
                        return None;
                    }
                    continue;
                }
            };
            self.progress.resume();
            span.after = page.last().map_or(span.through, |last| last.snapshot);
            all.extend(page);
        }
        Some(all)
    }
}

/// Puts the verified copy of each of some entries, and says whether all had one. Blocks.
fn put_all(
    old: &OldRows,
    open: &OpenSegment,
    entries: &BTreeMap<Position, Entry>,
    outvoted: &BTreeSet<Position>,
    span: &SpanImport,
) -> Result<bool> {
    let verified = |(mut batch, stored): (Batch, _)| {
        let entry =
            entries.get(&batch.position()).filter(|_| !outvoted.contains(&batch.position()))?;
        (batch.entry.rows, batch.is_entry_whole) = (entry.rows, true);
        let (attempt, digest) = old.name_of(&batch);
        Some((attempt, Digest(digest), old.verified(&batch, stored)?.0))
    };
    let mut lacking = entries.len();
    for unit in open.units(|_| true) {
        let copies = Vec::from_iter(unit.into_iter().filter_map(verified));
        lacking -= copies.len();
        span.put(copies)?;
    }
    if lacking > 0 {
        let (shard, span) = (old.shard, open.listing.span);
        tracing::warn!(%shard, %span, lacking, "some old batches have no good copy here, and will be fetched");
    }
    Ok(lacking == 0)
}
