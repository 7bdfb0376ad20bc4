//! Counts the batches of cohorts again that are too wide for a retention that has been shortened.

use std::{ops::RangeInclusive, time::Duration};

use tallyfold_model::{Floor, Result, Shard, Span, Table};

use super::{Mark, View};
use crate::rules::{Cohorts, Split, Tally};

/// Batches that are due more than so many retentions later stay in one cohort, which is split when
/// its time comes. So a split makes at most a thousand cohorts of each shard.
const RETENTIONS_AHEAD: u32 = 8;

impl View {
    /// What lets a table's limit rise to where it belongs at the time `now`, if a split does.
    pub fn split(&self, table: &Table, now: i64) -> Result<Option<Split>> {
        let Some(retention) = table.spec.retention else { return Ok(None) };
        let limit = Floor::at(now, retention);
        let farthest = Floor(limit.due(retention.saturating_mul(RETENTIONS_AHEAD)));
        let mut shards = Vec::new();
        for id in [table.id, table.id.tombstones()] {
            for status in self.head.state.statuses(id)? {
                let Some((floors, wide)) = status.cut_by(limit) else { continue };
                let shard = Shard { table: id, partition: status.partition };
                // A loss cannot be counted again, and must expire with its batches.
                let mut losses = table.losses_in(shard.partition).filter(|_| id == table.id);
                if losses.any(|loss| loss.cohorts.range(floors.clone()).next().is_some()) {
                    return Ok(None);
                }
                let mut narrow = Cohorts::new();
                let add = |Mark { snapshot, rows, outlasts }| {
                    let cohort = match outlasts < limit {
                        true => *floors.start(),
                        false => Floor::under(outlasts.min(farthest).0, retention),
                    };
                    let time = Floor::over(outlasts.0, Duration::ZERO).0 - 1;
                    narrow.entry(cohort).or_default().add(Tally::of_batch(snapshot, rows, time));
                };
                let is_exact = self.visit_marks(table, shard, &floors, add)?;
                if !is_exact || total(&wide) != total(&narrow) {
                    return Ok(None);
                }
                shards.push((shard, wide, narrow));
            }
        }
        let basis = self.head.snapshot();
        Ok((!shards.is_empty()).then_some(Split { table: table.id, basis, shards }))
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

/// The batches and the rows.
fn total(cohorts: &Cohorts) -> (u64, u64) {
    (cohorts.values().map(|it| it.batches).sum(), cohorts.values().map(|it| it.rows).sum())
}
