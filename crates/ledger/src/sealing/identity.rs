//! What has become of the batch with some identity.
//!
//! The answer is spread over the ledger's records, the holders' manifests, tombstones, truncations, losses
//! and what a restore has noted. Whoever must tell those cases apart asks [`Node::identity`].

use std::sync::Arc;

use tallyfold_model::{
    BatchId, Entry, LostBatches, PartitionId, Result, RetentionWatermark, Snapshot, Span, TableId,
    Tombstone,
};

use super::lookup::Sought;
use crate::{
    moved_rows::Trail,
    node::Node,
    storage::{View, Whereabouts},
};

/// The state of an identity in one table.
pub(crate) enum Identity {
    /// No batch has had it.
    Unused,
    /// A batch counts under it. These are its parts in the ledger's order, and there is at least one.
    Counting(Vec<(PartitionId, Entry)>),
    /// Its batch has been retracted or replaced. It stays so even if the batch is given up.
    Retracted(Tombstone),
    /// Its batch, of which this is a part, was truncated at this snapshot.
    Truncated(Entry, Snapshot),
    /// No batch has it, but one [may have](Node::may_have_forgotten). Whether a new one could repeat that
    /// depends on its rows' times, so the rule that admits a commit decides.
    Expired,
    /// Its batch has been given up, or may have been if the trail has no record.
    Lost(Trail),
}

impl Identity {
    /// The snapshot of a batch that counts or has been retracted.
    pub fn saved_at(&self) -> Option<Snapshot> {
        match self {
            Self::Counting(parts) => Some(parts[0].1.snapshot),
            Self::Retracted(tombstone) => Some(tombstone.saved_at),
            _ => None,
        }
    }
}

impl Node {
    /// It is `Unavailable` if the answer may be in a manifest that is out of reach.
    pub(crate) async fn identity(&self, table: TableId, batch: &BatchId) -> Result<Identity> {
        if let Some(tombstone) = self.find_tombstone(table, batch).await {
            return Ok(Identity::Retracted(tombstone));
        }
        let truncated = |part: &Entry| {
            let at = self.state(|state| state.removals.truncation_after(table, part.snapshot))?;
            Some(Identity::Truncated(part.clone(), at))
        };
        let parts = self.find_parts(table, batch).await?;
        if let Some((_, first)) = parts.first() {
            return Ok(truncated(first).unwrap_or(Identity::Counting(parts)));
        }
        Ok(match self.given_up(table, batch).await? {
            Some(lost) => lost.record.as_ref().and_then(truncated).unwrap_or(Identity::Lost(lost)),
            None if self.may_have_forgotten(table) => Identity::Expired,
            None => Identity::Unused,
        })
    }

    /// The first snapshot that does without a batch, if it has been retracted or truncated. This is all of
    /// [`Self::identity`] that is left to ask once the batch is known, and it needs no other node.
    pub(crate) async fn removed_at(
        &self,
        table: TableId,
        batch: &BatchId,
        saved_at: Snapshot,
    ) -> Option<Snapshot> {
        let retracted = self.find_tombstone(table, batch).await.map(|it| it.snapshot);
        retracted.or_else(|| self.state(|state| state.removals.truncation_after(table, saved_at)))
    }

    /// The last batch with this identity that may have been given up, wholly or in part.
    pub(super) async fn given_up(&self, id: TableId, batch: &BatchId) -> Result<Option<Trail>> {
        let mut last: Option<Entry> = None;
        while self.has_losses(id) {
            let after = last.as_ref().map_or(Snapshot::EMPTY, |entry| entry.snapshot);
            match self.seek(Sought::GivenUpAfter(after), id, batch).await? {
                Some((_, entry)) => last = Some(entry),
                None => break,
            }
        }
        if let Some(last) = last {
            return Ok(Some(Trail::of(&last)));
        }
        self.read_view(self.furthest(), |view| {
            // One that was given up before a backup is older than the restored table.
            let inherited =
                view.head.state.was_lost_before_restore(id, batch).then_some(Snapshot(1));
            let known = view
                .head
                .state
                .definitions
                .table(id)
                .zip(inherited.or(view.earliest_lost(id, batch)?));
            Ok(known.map(|(table, earliest)| Trail::unrecorded(table, batch, earliest)))
        })
    }

    pub(crate) fn has_losses(&self, table: TableId) -> bool {
        self.state(|state| {
            state.definitions.table(table).is_some_and(|it| it.real_losses().next().is_some())
        })
    }

    /// Whether some batch or tombstone of a table may have expired or been lost, here or before a backup.
    pub(crate) fn may_have_forgotten(&self, id: TableId) -> bool {
        self.state(|state| {
            state.definitions.table(id).is_some_and(|table| {
                table.highest_watermark() != RetentionWatermark::NONE
                    || state.floor(id).is_some()
                    || table.real_losses().any(|it| !it.is_of_unknown_size())
            })
        })
    }
}

impl View {
    /// If a sealed batch with this identity may have been given up, the earliest snapshot that it can have had.
    pub(super) fn earliest_lost(&self, id: TableId, batch: &BatchId) -> Result<Option<Snapshot>> {
        let Some(table) = self.head.state.definitions.table(id) else { return Ok(None) };
        let hits = self.identities(id).look_up(batch)?.into_iter();
        let beginnings = hits.flat_map(|Whereabouts { partition, span }| {
            let is_there =
                move |it: &&Arc<LostBatches>| partition.is_none_or(|id| id == it.partition);
            let lost = table.lost_batches().filter(is_there).flat_map(|loss| {
                let singles = loss.singles.keys().map(|&(at, _)| Span::only(at));
                loss.spans.iter().copied().chain(singles)
            });
            let overlapping =
                lost.filter(move |it| it.after < span.through && span.after < it.through);
            overlapping.map(move |it| it.after.max(span.after))
        });
        // No batch is as old as its table, though a lost span may begin before that.
        Ok(beginnings.min().map(|after| Snapshot(after.max(table.created).0 + 1)))
    }
}
