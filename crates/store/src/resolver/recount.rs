//! Decides anew about the keys whose winners some removals may have taken.
//!
//! One pass serves any number of retractions. It replays the coming and going of each key's rows, and gives every row
//! the marks that follow from that. The verdicts on one row rest on no verdict on another, so a step may fail among them.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::Range,
};

use tallyfold_model::{Result, Snapshot, Span};

use super::{
    election::{Election, Verdict},
    finds::Version,
};
use crate::{batch::Position, key::Key, shard_state::Rivals, superseded::Mark};

#[derive(Clone, Copy)]
pub struct Terms<'a> {
    /// The first snapshot that is decided anew.
    pub at: Snapshot,
    /// The batches whose rows take part. Marks that begin later are left alone.
    pub batches: Span,
    pub removed: &'a Rivals,
    /// When each of those batches goes that is not gone already.
    pub retracted: &'a BTreeMap<Position, Snapshot>,
}

impl Terms<'_> {
    /// Whether a mark of this batch is open, and may name a removed row.
    pub fn doubts(&self, batch: Position, mark: &Mark) -> bool {
        self.is_open(mark) && self.removed.may_have(mark.by, batch.0)
    }

    fn is_open(&self, mark: &Mark) -> bool {
        mark.until == Mark::OPEN && mark.from <= self.batches.through
    }

    /// The snapshots that have a row, of those that are decided.
    fn life_of(&self, row: &Version) -> Range<Snapshot> {
        row.batch.0.max(self.at)..self.retracted.get(&row.batch).copied().unwrap_or(Mark::OPEN)
    }

    /// Whether a row is there throughout, and all the while has a mark that no removal concerns.
    fn is_settled(&self, row: &Version) -> bool {
        self.life_of(row) == (self.at..Mark::OPEN)
            && row.marks.iter().any(|mark| self.is_open(mark) && mark.from <= self.at)
            && !row.marks.iter().any(|mark| self.doubts(row.batch, mark))
    }

    /// The snapshots in which each row of one key counts, in order, each with the place of that row.
    fn reigns(&self, rows: &[Version]) -> Vec<(usize, Range<Snapshot>)> {
        let lives = rows.iter().map(|row| self.life_of(row)).enumerate();
        let lives = lives.filter(|(_, life)| !life.is_empty());
        let mut events =
            Vec::from_iter(lives.flat_map(|(nth, it)| [(it.start, nth), (it.end, nth)]));
        events.sort_unstable();
        let (mut present, mut reigns) = (BTreeSet::new(), Vec::<(usize, Range<Snapshot>)>::new());
        for together in events.chunk_by(|a, b| a.0 == b.0) {
            let (at, before) = (together[0].0, present.last().map(|&(_, nth)| nth));
            for rival in together.iter().map(|&(_, nth)| ((rows[nth].number, rows[nth].batch), nth))
            {
                if !present.remove(&rival) {
                    present.insert(rival);
                }
            }
            let after = present.last().map(|&(_, nth)| nth);
            if let Some((_, last)) = reigns.last_mut().filter(|_| before.is_some()) {
                last.end = at;
            }
            reigns.extend(after.filter(|_| after != before).map(|nth| (nth, at..Mark::OPEN)));
        }
        reigns
    }

    /// Brings a row's marks into line with the snapshots in which it counts. The key's last winner is of the snapshot `by`.
    fn judge(
        &self,
        (row, by): (&Version, Snapshot),
        reigns: impl Iterator<Item = Range<Snapshot>>,
        mut give: impl FnMut(Verdict) -> Result<()>,
    ) -> Result<()> {
        let (life, mut defeats) = (self.life_of(row), Vec::new());
        let mut from = life.start;
        for reign in reigns {
            defeats.extend((from < reign.start).then_some(from..reign.start));
            from = reign.end;
        }
        defeats.extend((from < life.end).then_some(from..Mark::OPEN));
        let open = || row.marks.iter().filter(|mark| self.is_open(mark));
        let start_of = |mark: &Mark| mark.from.max(life.start);
        for mark in open().filter(|mark| start_of(mark) < life.end) {
            let defeat = defeats.iter().find(|defeat| defeat.contains(&start_of(mark)));
            match defeat.map_or(start_of(mark), |defeat| defeat.end) {
                Mark::OPEN if life.end < Mark::OPEN || !self.doubts(row.batch, mark) => {}
                Mark::OPEN => give(Verdict::Upheld(Mark { by, ..*mark }))?,
                until => give(Verdict::Revived(Mark { until, ..*mark }))?,
            }
        }
        for defeat in defeats.iter().filter(|it| open().all(|mark| start_of(mark) != it.start)) {
            let mark = Mark { key: row.key, from: defeat.start, until: defeat.end, by };
            give(Verdict::Superseded(mark))?;
            if mark.until < Mark::OPEN {
                give(Verdict::Revived(mark))?;
            }
        }
        Ok(())
    }
}

pub struct Recount<'a> {
    terms: Terms<'a>,
    rows: Vec<Version>,
    /// A key may have thousands of [settled](Terms::is_settled) rows. Only the best can bear on the outcome.
    settled: BTreeMap<Key, Version>,
}

impl<'a> Recount<'a> {
    pub fn new(terms: Terms<'a>) -> Self {
        Self { terms, rows: Vec::new(), settled: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }
}

/// Lets a row stand for another too, if they have one key and one batch.
fn absorb(row: &mut Version, other: &mut Version) -> bool {
    let is_same = (row.key, row.batch) == (other.key, other.batch);
    if is_same {
        row.number = row.number.max(other.number);
        row.include_cluster_keys(other);
        other.marks.retain(|mark| !row.marks.contains(mark));
        row.marks.append(&mut other.marks);
    }
    is_same
}

impl Election for Recount<'_> {
    fn offer(&mut self, mut row: Version) {
        if !self.terms.is_settled(&row) {
            if !self.rows.last_mut().is_some_and(|last| absorb(last, &mut row)) {
                self.rows.push(row);
            }
            return;
        }
        match self.settled.entry(row.key) {
            Entry::Vacant(first) => drop(first.insert(row)),
            Entry::Occupied(mut best) => {
                if !absorb(best.get_mut(), &mut row) && best.get().rank() < row.rank() {
                    best.insert(row);
                }
            }
        }
    }

    fn decide(&mut self, mut give: impl FnMut(&Version, Verdict) -> Result<()>) -> Result<()> {
        let mut rows = std::mem::take(&mut self.rows);
        rows.extend(std::mem::take(&mut self.settled).into_values());
        rows.sort_unstable_by_key(|row| (row.key, row.batch));
        rows.dedup_by(|other, first| absorb(first, other));
        for rivals in rows.chunk_by(|a, b| a.key == b.key) {
            let mut reigns = self.terms.reigns(rivals);
            let Some(by) = reigns.last().map(|&(nth, _)| rivals[nth].batch.0) else { continue };
            reigns.sort_by_key(|(nth, _)| *nth);
            let mut reigns = reigns.into_iter().peekable();
            for (nth, row) in rivals.iter().enumerate() {
                let own = std::iter::from_fn(|| Some(reigns.next_if(|it| it.0 == nth)?.1));
                self.terms.judge((row, by), own, |verdict| give(row, verdict))?;
            }
        }
        Ok(())
    }
}
