//! Spaces out the commits of large batches to a keyed shard that dashboards or lookups are reading.
//!
//! No reader passes the resolver, and a row that supersedes another costs it a hundred times as much as a new one.
//! So a large batch, once it is copied, asks each replica for a *turn* before it is committed. A replica that has
//! readers gives turns so far apart that its resolver rests for half of the time, and for up to nine tenths while
//! readers are slow. One without readers gives them at once. [Backpressure](super::backpressure) remains the last resort.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Shard, Version};
use tallyfold_net::{Method, Purpose, Request};
use tallyfold_store::Effort;
use tokio::time::{Instant, sleep, timeout_at};

use super::Replica;

/// A shard has readers for so long after each read, and a pace is forgotten so long after the last turn.
const LATELY: Duration = Duration::from_secs(10);
/// Until the resolver has shown otherwise, rows are taken to be corrections, as if so many had taken so long.
const PRESUMED: (f64, Duration) = (1000.0, Duration::from_millis(3));
/// What the resolver has spent counts half as much after this long.
const HALF_LIFE: Duration = Duration::from_millis(500);
/// The time between turns, as a multiple of the resolver's time for a batch: the least, the first and the most.
const SPACINGS: [f64; 3] = [2.0, 4.0, 10.0];
/// A slow read widens the spacing by this factor, and the spacing halves in this time.
const WIDENING: f64 = 1.2;
const NARROWING: Duration = Duration::from_secs(3);
/// No turn is given while the resolver is further behind, and has yet to pass a large batch.
const LONGEST_LAG: Duration = Duration::from_millis(250);
/// Batches whose patience has run out get turns this far apart.
const FORCED_SPACING: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);

/// Waits for the turn of a batch with so many rows. The reply is whether that has come in time.
#[derive(Serialize, Deserialize)]
pub struct AwaitTurn {
    pub shard: Shard,
    pub rows: u32,
    pub patience: Duration,
}

impl AwaitTurn {
    /// How much longer than its patience the reply may take.
    pub const GRACE: Duration = Duration::from_secs(2);
}

impl Request for AwaitTurn {
    type Reply = bool;
    const METHOD: Method = Method { id: 63, purpose: Purpose::Copy, cancellable: true };
    const SINCE: Version = Version::V12;
}

/// Batches take each shard's lock in the order of their asking.
#[derive(Default)]
pub struct Paces(Mutex<BTreeMap<Shard, Arc<tokio::sync::Mutex<Option<Pace>>>>>);

impl Paces {
    pub fn forget(&self, shard: Shard) {
        self.0.lock().remove(&shard);
    }
}

struct Pace {
    /// The shard's sums at the last look, and when that was.
    seen: (Effort, Instant),
    /// The rows that were resolved lately, and the time that they took.
    recent: (f64, Duration),
    spacing: f64,
    /// The last turn, and its rows.
    last: (Instant, u32),
}

impl Pace {
    fn new(effort: Effort) -> Self {
        let now = Instant::now();
        Self { seen: (effort, now), recent: PRESUMED, spacing: SPACINGS[1], last: (now, 0) }
    }

    /// When the next turn is due, as things stand now.
    fn next_turn(&mut self, effort: Effort) -> Instant {
        let (before, looked) = std::mem::replace(&mut self.seen, (effort, Instant::now()));
        let fading = |half_life| 0.5_f64.powf(looked.elapsed().div_duration_f64(half_life));
        // Nothing fades to nothing, so that a pause leaves the last estimate.
        let kept = fading(HALF_LIFE).max(PRESUMED.0 / self.recent.0).min(1.0);
        self.recent = (
            self.recent.0 * kept + effort.bulk_rows.saturating_sub(before.bulk_rows) as f64,
            self.recent.1.mul_f64(kept) + effort.resolving.saturating_sub(before.resolving),
        );
        let widening = if effort.slow_reads > before.slow_reads { WIDENING } else { 1.0 };
        self.spacing =
            (self.spacing * widening * fading(NARROWING)).clamp(SPACINGS[0], SPACINGS[2]);
        let share = f64::from(self.last.1) / self.recent.0;
        self.last.0 + self.recent.1.mul_f64(share * self.spacing)
    }
}

impl Replica {
    pub(super) async fn give_turn(&self, AwaitTurn { shard, rows, patience }: AwaitTurn) -> bool {
        let store = &self.store;
        let Effort { waiting_reads, last_read, .. } = store.effort(shard);
        if waiting_reads == 0 && last_read.is_none_or(|at| at.elapsed() >= LATELY) {
            return true;
        }
        let deadline = Instant::now() + patience.min(LATELY);
        let line = self.paces.0.lock().entry(shard).or_default().clone();
        let Ok(mut pace) = timeout_at(deadline, line.lock()).await else { return false };
        pace.take_if(|pace| pace.last.0.elapsed() > LATELY);
        let pace = pace.get_or_insert_with(|| Pace::new(store.effort(shard)));
        // On starved cores the live batches alone keep a resolver behind, which must not shut large ones out.
        let is_behind = || {
            store.resolver_lag(shard) > LONGEST_LAG
                && store.resolved(shard) < store.effort(shard).newest_bulk
        };
        while let (due, now) = (pace.next_turn(store.effort(shard)), Instant::now())
            && (now < due || is_behind())
        {
            // The first in line goes in any case, so that a slow shard does not refuse every large batch. Those that
            // have waited as long behind it must not all follow at once.
            if now >= deadline
                && pace.last.1 > 0
                && now < pace.last.0 + patience.min(FORCED_SPACING)
            {
                return false;
            } else if now >= deadline {
                break;
            }
            store.hasten_resolver(shard);
            sleep(if now < due { POLL.min(due - now) } else { POLL }).await;
        }
        pace.last = (Instant::now(), rows);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of the time that a resolver works once the pace has settled, if a row takes it so long.
    async fn duty(each_row: Duration, are_reads_slow: bool) -> f64 {
        const ROWS: u32 = 10_000;
        let (mut effort, mut gap) = (Effort::default(), Duration::ZERO);
        let mut pace = Pace::new(effort);
        let end = Instant::now() + 2 * LATELY;
        while Instant::now() < end {
            pace.last = (Instant::now(), ROWS);
            effort.bulk_rows += u64::from(ROWS);
            effort.resolving += each_row * ROWS;
            effort.slow_reads += u64::from(are_reads_slow);
            gap = pace.next_turn(effort) - Instant::now();
            sleep(gap).await;
        }
        (each_row * ROWS).div_duration_f64(gap)
    }

    #[tokio::test(start_paused = true)]
    async fn the_resolver_gets_half_of_the_time_whatever_a_row_costs_and_less_beside_slow_readers()
    {
        for each_row in [100, 2500, 50_000].map(Duration::from_nanos) {
            assert!((0.45..0.55).contains(&duty(each_row, false).await), "{each_row:?}");
        }
        assert!(duty(Duration::from_nanos(2500), true).await < 0.12);
    }
}
