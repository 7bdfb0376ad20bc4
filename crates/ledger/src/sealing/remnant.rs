//! What the holders still know of an old epoch whose manifest is lost.
//!
//! The ledger has only an [`Outline`] of it, which names no batch. But a store lists the batches of a snapshot
//! all or none. So whatever the outline counts beyond the lists lay in the snapshots that nobody lists.

use tallyfold_model::{Amount, Entry, PartitionId, RetentionWatermark, Span, Table};

use super::inventory::Inventories;
use crate::storage::{Mark, Outline};

pub(super) struct Remnant<'a> {
    table: &'a Table,
    partition: PartitionId,
    epoch: Span,
    /// The batches that count and that some holder lists, in order.
    pub listed: Vec<Entry>,
    /// The spans in which any others must lie, in order.
    pub gaps: Vec<Span>,
}

impl<'a> Remnant<'a> {
    pub fn of(table: &'a Table, partition: PartitionId, epoch: Span, heard: &Inventories) -> Self {
        let mut listed = heard.entries(|entry| epoch.contains(entry.snapshot));
        let (mut gaps, mut after) = (Vec::new(), epoch.after.max(heard.followed()));
        for entry in &listed {
            gaps.push(Span { after, through: entry.snapshot.previous() });
            after = after.max(entry.snapshot);
        }
        gaps.push(Span { after, ..epoch });
        let is_given_up = |gap: &Span| {
            let mut lost = table.losses_in(partition).filter_map(|it| it.span_with(gap.through));
            lost.any(|span| span.after <= gap.after)
        };
        gaps.retain(|gap| gap.after < gap.through && !is_given_up(gap));
        listed.retain(|entry| table.counts(partition, entry));
        Self { table, partition, epoch, listed, gaps }
    }

    /// Whether every batch that counts is listed.
    pub fn is_complete(&self, outline: &Outline) -> bool {
        self.unlisted(outline).is_some_and(|unlisted| unlisted.is_empty())
    }

    /// The batches that count and that nobody lists, by a watermark that they outlast. `None` if the
    /// lists do not fit the outline.
    pub fn unlisted(&self, outline: &Outline) -> Option<Vec<(RetentionWatermark, Amount)>> {
        let Self { table, partition, epoch, .. } = *self;
        let losses = || table.losses_in(partition);
        // An earlier loss does not say how many of its batches were of this epoch.
        if losses().flat_map(|loss| &loss.spans).any(|span| span.overlaps(epoch)) {
            return self.gaps.is_empty().then(Vec::new);
        }
        let singles = losses().flat_map(|loss| &loss.singles);
        let singles =
            singles.map(|(&(snapshot, _), &(rows, outlasts))| Mark { snapshot, rows, outlasts });
        let known = singles.chain(self.listed.iter().map(|entry| Mark::of(table, entry)));
        let known = known.filter(|it| {
            epoch.contains(it.snapshot) && table.watermark_of(it.snapshot) <= it.outlasts
        });
        let unlisted =
            Vec::from_iter(outline.without(known)?.under(table.watermark_of(epoch.through)));
        (unlisted.is_empty() || !self.gaps.is_empty()).then_some(unlisted)
    }
}
