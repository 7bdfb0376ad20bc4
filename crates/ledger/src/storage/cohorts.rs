//! Counts the batches of cohorts again that are too wide for a retention that has been shortened.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use tallyfold_model::{Amount, Floor, Loss, Result, Shard, Span, Table};

use super::{Mark, View};
use crate::rules::{Cohorts, Command, LossCohorts, Split, Tally};

/// Batches that are due more than so many retentions later stay in one cohort, which is split when
/// its time comes. So a split makes at most a thousand cohorts of each shard.
const RETENTIONS_AHEAD: u32 = 8;

impl View {
    /// What lets a table's limit rise to where it belongs at the time `now`, if a split does.
    pub fn split(&self, table: &Table, now: i64) -> Result<Option<Command>> {
        let Some(retention) = table.spec.retention else { return Ok(None) };
        let limit = Floor::at(now, retention);
        let farthest = Floor(limit.due(retention.saturating_mul(RETENTIONS_AHEAD)));
        let (mut shards, mut losses) = (Vec::new(), LossCohorts::new());
        for id in [table.id, table.id.tombstones()] {
            for status in self.head.state.statuses(id)? {
                let Some((floors, wide)) = status.cut_by(limit) else { continue };
                let shard = Shard { table: id, partition: status.partition };
                let cohort_of = |outlasts: Floor| match outlasts < limit {
                    true => *floors.start(),
                    false => Floor::under(outlasts.min(farthest).0, retention),
                };
                let is_cut = |loss: &Loss| {
                    (table.id, loss.partition) == (id, shard.partition)
                        && loss.cohorts.range(floors.clone()).next().is_some()
                };
                let cut = Vec::from_iter(table.losses.iter().enumerate().filter(|it| is_cut(it.1)));
                let (mut narrow, mut marks) = (Cohorts::new(), Vec::new());
                let add = |mark @ Mark { snapshot, rows, outlasts }| {
                    let time = Floor::over(outlasts.0, Duration::ZERO).0 - 1;
                    let one = Tally::of_batch(snapshot, rows, time);
                    narrow.entry(cohort_of(outlasts)).or_default().add(one);
                    marks.extend((!cut.is_empty()).then_some(mark));
                };
                let is_exact = self.visit_marks(table, shard, &floors, add)?;
                if !is_exact || total(&wide) != total(&narrow) {
                    return Ok(None);
                }
                // A loss must expire with its batches.
                for (nth, loss) in cut {
                    let recounted = recount(loss, &floors, &mut marks, cohort_of);
                    let Some(cohorts) = recounted else { return Ok(None) };
                    losses.insert(nth, cohorts);
                }
                shards.push((shard, wide, narrow));
            }
        }
        let split = Split { table: table.id, basis: self.head.snapshot(), shards };
        Ok((!split.shards.is_empty()).then_some(Command::SplitWithLosses(split, losses)))
    }

    /// Visits a shard's batches that outlast one of some floors, and says whether it has known the
    /// second of each.
    fn visit_marks(
        &self,
        table: &Table,
        shard: Shard,
        floors: &RangeInclusive<Floor>,
        mut visit: impl FnMut(Mark),
    ) -> Result<bool> {
        let is_within = |mark: &Mark| floors.contains(&mark.outlasts);
        let all = Span::through(self.head.snapshot());
        for epoch in self.epochs(shard, all) {
            let epoch = epoch?;
            if *floors.start() <= epoch.last_expiry && epoch.first_expiry <= *floors.end() {
                let timeline = self.timeline(shard, &epoch)?;
                if timeline.is_rounded && timeline.marks.iter().any(is_within) {
                    return Ok(false);
                }
                timeline.marks.into_iter().filter(is_within).for_each(&mut visit);
            }
        }
        for record in
            self.records(shard, Span { after: self.head.state.seals(shard).closed, ..all })
        {
            let mark = Mark::of(table, &record?.entry);
            if is_within(&mark) {
                visit(mark);
            }
        }
        Ok(true)
    }
}

/// A loss's cohorts, with narrow ones in place of those at some floors, if its batches are all found
/// among the marks. It takes them out of those, since a later loss's spans may have them again.
fn recount(
    loss: &Loss,
    floors: &RangeInclusive<Floor>,
    marks: &mut Vec<Mark>,
    cohort_of: impl Fn(Floor) -> Floor,
) -> Option<BTreeMap<Floor, Amount>> {
    // Only tombstones, which may be lost too, say which of its batches had been removed.
    if loss.removed.range(floors.clone()).next().is_some() {
        return None;
    }
    let mut singles = BTreeMap::<_, u64>::new();
    for (&(snapshot, _), &(rows, outlasts)) in &loss.singles {
        *singles.entry((snapshot, rows, outlasts)).or_default() += 1;
    }
    let is_lost = |mark: &mut Mark| {
        let single = singles.get_mut(&(mark.snapshot, mark.rows, mark.outlasts));
        single.filter(|left| **left > 0).map(|left| *left -= 1).is_some()
            || loss.has_all_of(mark.snapshot)
    };
    let lost = Vec::from_iter(marks.extract_if(.., is_lost));
    // Format 3 gave a single batch the floor of its cohort, which may be just that of another batch.
    let may_be_the_one = |&Mark { snapshot, rows, outlasts }: &Mark| {
        let mut alike = singles.range((snapshot, rows, Floor::NONE)..(snapshot, rows, outlasts));
        alike.any(|((.., floor), _)| floors.contains(floor) && loss.cohorts.contains_key(floor))
    };
    if marks.iter().any(may_be_the_one) {
        return None;
    }
    let mut cohorts = loss.cohorts.clone();
    let wide: Amount = cohorts.extract_if(floors.clone(), |_, _| true).map(|it| it.1).sum();
    for mark in &lost {
        *cohorts.entry(cohort_of(mark.outlasts)).or_default() += Amount::of_batch(mark.rows);
    }
    (wide == lost.iter().map(|mark| Amount::of_batch(mark.rows)).sum()).then_some(cohorts)
}

/// The batches and the rows.
fn total(cohorts: &Cohorts) -> (u64, u64) {
    (cohorts.values().map(|it| it.batches).sum(), cohorts.values().map(|it| it.rows).sum())
}
