//! Rows from clocks that are far ahead.
//!
//! A batch lasts as long as its newest row, so one such row would keep all the others of its batch on
//! the disk for years. Where rows expire by their own times, the ledger has those others erased, as if
//! they had been deleted. In any table with a retention it notes who has sent them.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{PartitionId, Predicate, RetentionWatermark, TimeSpan};

/// A local time that is mistaken for UTC is less far ahead than this.
const TOLERANCE_MICROS: i64 = TimeSpan::MICROS_PER_DAY;
const MOST_NAMED: usize = 16;
const NAMED_FOR_MICROS: i64 = 7 * TimeSpan::MICROS_PER_DAY;
/// Each trimming rewrites the files that it touches.
const TRIMMINGS_IN_A_RETENTION: u32 = 8;

/// What is known of one table's rows from the future.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FutureRows {
    /// The producers that have sent one last, oldest first, and when they did.
    producers: Vec<(String, i64)>,
    /// The times of the other rows in their batches, as far as those have yet to be trimmed off.
    untrimmed: Option<TimeSpan>,
    /// Where those lie.
    partitions: BTreeSet<PartitionId>,
}

impl FutureRows {
    /// Whether a batch with these times has such a row.
    pub(super) fn are_among(times: TimeSpan, now: i64) -> bool {
        times.last > now.saturating_add(TOLERANCE_MICROS)
    }

    pub(super) fn note(&mut self, producer: &str, at: PartitionId, times: TimeSpan, now: i64) {
        self.producers.retain(|(known, _)| known != producer);
        self.producers.drain(..self.producers.len().saturating_sub(MOST_NAMED - 1));
        self.producers.push((producer.into(), now));
        self.note_untrimmed(at, times, now);
    }

    /// Notes that a partition has batches within these times, which such rows keep.
    pub(super) fn note_untrimmed(&mut self, at: PartitionId, times: TimeSpan, now: i64) {
        let others = TimeSpan { last: now.saturating_add(TOLERANCE_MICROS), ..times };
        if others.first <= others.last {
            self.untrimmed = Some(self.untrimmed.map_or(others, |known| known.hull(others)));
            self.partitions.insert(at);
        }
    }

    /// The producers that have lately sent such rows, the last one first.
    pub fn producers(&self, now: i64) -> impl Iterator<Item = &str> {
        let all = self.producers.iter().rev();
        all.filter(move |(_, at)| now.saturating_sub(*at) < NAMED_FOR_MICROS).map(|it| &*it.0)
    }

    /// The expired rows that are due to be erased, if there are enough.
    pub(super) fn take_due(
        &mut self,
        watermark: RetentionWatermark,
        retention: Duration,
    ) -> Option<Predicate> {
        let TimeSpan { first, last } = self.untrimmed?;
        if watermark.0 <= RetentionWatermark(first).due(retention / TRIMMINGS_IN_A_RETENTION) {
            return None;
        }
        self.untrimmed = (watermark.0 <= last).then_some(TimeSpan { first: watermark.0, last });
        let partitions = match self.untrimmed {
            Some(_) => self.partitions.clone(),
            None => std::mem::take(&mut self.partitions),
        };
        Some(Predicate::expired(watermark, partitions))
    }
}
