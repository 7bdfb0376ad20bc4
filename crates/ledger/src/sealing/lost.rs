//! Sums up a shard's lost batches, from as much as is still known of each epoch.

use std::collections::BTreeSet;

use tallyfold_model::{
    Amount, Attempt, Entry, Error, LostBatches, Result, RetentionWatermark, Snapshot, Span, Table,
    WriterId, ZoneMap,
};

use super::{inventory::Inventories, predecessors::Predecessors, remnant::Remnant};
use crate::{
    Epoch,
    storage::{Mark, Outline},
};

/// A listing is held in memory.
const MOST_LISTED: usize = 100_000;

/// The batches of one shard that no holder has.
#[derive(Clone, Debug, Default)]
pub struct Lost {
    /// What giving them up would record.
    pub loss: LostBatches,
    /// Those of them that still counted and whose identities are known, up to a hundred thousand.
    pub entries: Vec<Entry>,
    /// The epochs or parts of epochs whose manifests are lost too, so that only their sizes are known.
    pub unlisted: Vec<Epoch>,
    /// How many files the holders have quarantined, which may yet give some of the batches.
    pub files_quarantined: u64,
    /// Whether the search has ended early, since so many batches are lost among others that are not.
    pub may_be_more: bool,
    /// The batches that are lost only with the others, if a keyed table has any.
    pub predecessors: Option<Predecessors>,
    /// The first snapshot that may hold one of them, but for predecessors. No query can be answered from there on.
    pub since: Option<Snapshot>,
    /// The table's last `TRUNCATE` or rewrite. No answer lacks a row of an earlier batch.
    pub(super) emptied: Snapshot,
}

impl Lost {
    /// A single batch is one that no span of the loss takes.
    pub(super) fn add(&mut self, table: &Table, entry: &Entry, is_single: bool) {
        let mark = Mark::of(table, entry);
        self.count(mark);
        self.loss.zone_map.include(&entry.zone_map);
        if is_single {
            self.loss.singles.insert((entry.snapshot, entry.attempt), (mark.rows, mark.outlasts));
        }
    }

    pub(super) fn name(&mut self, entry: Entry) {
        if self.emptied <= entry.snapshot && self.entries.len() < MOST_LISTED {
            self.entries.push(entry);
        }
    }

    /// Adds what is lost of an epoch that has no manifest.
    /// Nobody may know the batches' attempts, so snapshots of which nothing is held are lost as spans.
    pub(super) fn add_unlisted(
        &mut self,
        table: &Table,
        epoch: Epoch,
        marks: &[Mark],
        heard: &Inventories,
    ) {
        let known = heard.entries(|entry| table.counts(self.loss.partition, entry));
        let held = known.iter().filter(|entry| heard.hold(entry));
        let held = BTreeSet::from_iter(held.map(|entry| entry.snapshot));
        for entry in known {
            if held.contains(&entry.snapshot) && !heard.hold(&entry) {
                self.add(table, &entry, true);
                self.name(entry);
            }
        }
        let followed = heard.followed();
        let is_kept = |mark: &Mark| mark.snapshot <= followed || held.contains(&mark.snapshot);
        let mut after = epoch.span.after;
        for run in marks.chunk_by(|one, next| is_kept(one) == is_kept(next)) {
            let span = Span { after, through: run[run.len() - 1].snapshot };
            after = span.through;
            if !is_kept(&run[0]) {
                self.add_span(table, Epoch { span, ..epoch }, run);
            }
        }
    }

    /// Adds batches of which nothing is known but their marks, and that share their snapshots with
    /// [recovered](super::recovered) ones. Each goes by an attempt that no writer can have.
    pub(super) fn add_nameless(&mut self, table: &Table, epoch: Epoch, marks: Vec<(u64, Mark)>) {
        for (serial, mark) in marks {
            let span = Span::only(mark.snapshot);
            if table.watermark_of(mark.snapshot) <= mark.outlasts
                && !table.losses_in(self.loss.partition).any(|earlier| earlier.touches(span))
            {
                let position = (mark.snapshot, Attempt { writer: WriterId(0), serial });
                self.loss.singles.insert(position, (mark.rows, mark.outlasts));
                self.loss.zone_map.include(&ZoneMap { times: epoch.times, ..ZoneMap::default() });
                self.unlisted.push(Epoch { span, batches: 1, ..epoch });
                self.count(mark);
            }
        }
    }

    /// Adds what is lost of an old epoch that has no manifest: all that its outline counts, less the
    /// batches of which a copy is left.
    pub(super) fn add_outlined(
        &mut self,
        table: &Table,
        epoch: Epoch,
        outline: &Outline,
        heard: &Inventories,
    ) -> Result<()> {
        let Epoch { span, times, .. } = epoch;
        let remnant = Remnant::of(table, self.loss.partition, span, heard);
        if remnant.is_complete(outline) && remnant.listed.iter().all(|it| heard.hold(it)) {
            return Ok(());
        }
        let unlisted = remnant.unlisted(outline).ok_or_else(|| {
            Error::unavailable(format!(
                "no holder has the manifest of snapshots {span}, and their files do not tell how much \
                 is lost; put back a copy of it, or restore the table from a backup"
            ))
        })?;
        let has_survivors = remnant.listed.iter().any(|entry| heard.hold(entry));
        if !has_survivors {
            self.loss.spans.push(span);
        } else if !unlisted.is_empty() {
            self.loss.spans.extend(remnant.gaps);
        }
        for entry in remnant.listed.into_iter().filter(|entry| !heard.hold(entry)) {
            self.add(table, &entry, has_survivors);
            self.name(entry);
        }
        if let batches @ 1.. = unlisted.iter().map(|(_, amount)| amount.batches).sum() {
            self.loss.zone_map.include(&ZoneMap { times, ..ZoneMap::default() });
            self.unlisted.push(Epoch { batches, ..epoch });
        }
        for (outlasts, amount) in unlisted {
            self.begin_by(Snapshot(span.after.0 + 1));
            self.count_all(span.through, outlasts, amount);
        }
        Ok(())
    }

    /// Adds all the batches of a part of an epoch that have neither expired nor been given up before.
    fn add_span(&mut self, table: &Table, part: Epoch, marks: &[Mark]) {
        let partition = self.loss.partition;
        let earlier = || table.losses_in(partition);
        let counts = |mark: &Mark| {
            table.watermark_of(mark.snapshot) <= mark.outlasts
                && !earlier().any(|loss| loss.has_all_of(mark.snapshot))
        };
        let mut marks = Vec::from_iter(marks.iter().copied().filter(counts));
        let singles = earlier().flat_map(|loss| &loss.singles);
        for (&(snapshot, _), &(rows, outlasts)) in
            singles.filter(|((at, _), _)| part.span.contains(*at))
        {
            // Format 3 has rounded the watermark of one or the other.
            let alike =
                (0..).zip(&marks).filter(|(_, it)| (it.snapshot, it.rows) == (snapshot, rows));
            let alike = alike.filter(|_| table.watermark_of(snapshot) <= outlasts);
            if let Some((at, _)) = alike.min_by_key(|(_, it)| it.outlasts.0.abs_diff(outlasts.0)) {
                marks.swap_remove(at);
            }
        }
        if !marks.is_empty() {
            self.loss.spans.push(part.span);
            self.loss.zone_map.include(&ZoneMap { times: part.times, ..ZoneMap::default() });
            self.unlisted.push(Epoch { batches: marks.len() as u64, ..part });
            marks.into_iter().for_each(|mark| self.count(mark));
        }
    }

    fn begin_by(&mut self, snapshot: Snapshot) {
        self.since = Some(self.since.map_or(snapshot, |since| since.min(snapshot)));
    }

    fn count(&mut self, batch: Mark) {
        self.begin_by(batch.snapshot);
        self.count_all(batch.snapshot, batch.outlasts, Amount::of_batch(batch.rows));
    }

    fn count_all(&mut self, saved_by: Snapshot, outlasts: RetentionWatermark, amount: Amount) {
        *self.loss.ttl_buckets.entry(outlasts).or_default() += amount;
        if saved_by < self.emptied {
            *self.loss.removed.entry(outlasts).or_default() += amount;
        }
    }
}
