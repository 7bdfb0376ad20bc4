//! Which batch comes next. Collectors take turns; 5% of batches are late, and 1% are sent twice.

use std::num::NonZeroU32;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::{Batch, DISTRICTS, Fleet, HISTORY_STEP_S, HOUR_S, Variant};

/// A batch, and how it is to be sent.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    /// What to send.
    pub batch: Batch,
    /// Whether to send it again once it is acknowledged.
    pub twice: bool,
    /// The seq of the same collector's batch whose place it takes.
    pub replaces: Option<u32>,
}

/// Hands out batches, each with an identity of its own.
#[derive(Debug)]
pub struct Schedule {
    fleet: Arc<Fleet>,
    random: Xoshiro256PlusPlus,
    hot_spot_moves_s: Option<NonZeroU32>,
    next_seqs: Vec<u32>,
    /// The first half-hour of the history that has not been handed out.
    next_history_s: i64,
    next_live: u32,
    next_backfill: u32,
    /// The batches that are yet to be replaced.
    mistakes: Vec<Batch>,
}

impl Schedule {
    /// With `hot_spot_moves_s`, district 0 trades its collectors with another's that often.
    pub fn new(fleet: Arc<Fleet>, seed: u64, hot_spot_moves_s: Option<NonZeroU32>) -> Self {
        let size = fleet.size();
        let last_s = fleet.present_s() / HISTORY_STEP_S * HISTORY_STEP_S;
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(!seed),
            hot_spot_moves_s,
            next_seqs: vec![0; size.collectors as usize],
            next_history_s: last_s + HISTORY_STEP_S - i64::from(size.history_hours) * HOUR_S,
            next_live: 0,
            next_backfill: 0,
            mistakes: Vec::new(),
            fleet,
        }
    }

    /// The fleet whose batches these are.
    pub fn fleet(&self) -> &Arc<Fleet> {
        &self.fleet
    }

    /// What is left of the history up to `now_s`, in the order in which it arrives.
    pub fn history(&mut self, now_s: i64) -> Vec<Delivery> {
        let most_rounds = if self.fleet.variant() == Variant::Scattered { 1 } else { 12 };
        let mut arrivals = Vec::new();
        while self.next_history_s <= now_s {
            let first_s = self.next_history_s;
            let rounds = most_rounds.min((now_s - first_s) / HISTORY_STEP_S + 1);
            for collector in 0..self.fleet.size().collectors {
                let district = self.fleet.district(collector);
                let delivery = self.deliver(collector, district, first_s, rounds as u8);
                arrivals.push((first_s + self.lateness_s(), delivery));
            }
            self.next_history_s += rounds * HISTORY_STEP_S;
        }
        arrivals.sort_by_key(|&(arrival_s, _)| arrival_s);
        arrivals.into_iter().map(|(_, delivery)| delivery).collect()
    }

    /// The next collector's report.
    pub fn live(&mut self, now_s: i64) -> Delivery {
        let collector = take_turn(&mut self.next_live, &self.fleet);
        let time_s = now_s - self.lateness_s();
        self.deliver(collector, self.district(collector, now_s), time_s, 1)
    }

    /// The next collector's report of 48 hours ago.
    pub fn backfill(&mut self, now_s: i64) -> Delivery {
        let collector = take_turn(&mut self.next_backfill, &self.fleet);
        self.deliver(collector, self.district(collector, now_s), now_s - 48 * HOUR_S, 1)
    }

    /// Any collector's report of an earlier time, which [`Self::correction`] will replace.
    pub fn mistake(&mut self, time_s: i64) -> Delivery {
        let collector = self.random.random_range(0..self.fleet.size().collectors);
        let delivery = self.deliver(collector, self.district(collector, time_s), time_s, 1);
        self.mistakes.push(delivery.batch);
        delivery
    }

    /// The replacement of a mistake. It is a second later, and so has other rows.
    pub fn correction(&mut self) -> Option<Delivery> {
        let Batch { collector, seq, district, first_s, rounds } = self.mistakes.pop()?;
        let delivery = self.deliver(collector, district, first_s + 1, rounds);
        Some(Delivery { replaces: Some(seq), ..delivery })
    }

    /// The district that a collector reports for, wherever the hot spot has got to.
    pub fn district(&self, collector: u32, now_s: i64) -> u8 {
        let elapsed_s = (now_s - self.fleet.present_s()).max(0);
        let moves = self.hot_spot_moves_s.map_or(0, |every_s| elapsed_s / i64::from(every_s.get()));
        // 37 is prime to 100, so the hot spot visits every district before it returns.
        let hot = (moves * 37 % i64::from(DISTRICTS)) as u8;
        match self.fleet.district(collector) {
            0 => hot,
            home if home == hot => 0,
            home => home,
        }
    }

    fn lateness_s(&mut self) -> i64 {
        if self.random.random_bool(0.05) {
            self.random.random_range(HOUR_S..=48 * HOUR_S)
        } else {
            0
        }
    }

    fn deliver(&mut self, collector: u32, district: u8, first_s: i64, rounds: u8) -> Delivery {
        let next_seq = &mut self.next_seqs[collector as usize];
        let batch = Batch { collector, seq: *next_seq, district, first_s, rounds };
        *next_seq += 1;
        Delivery { batch, twice: self.random.random_bool(0.01), replaces: None }
    }
}

fn take_turn(next: &mut u32, fleet: &Fleet) -> u32 {
    std::mem::replace(next, (*next + 1) % fleet.size().collectors)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::meters::Scale;

    const NOW_S: i64 = 1_800_000_000 + 100;

    fn schedule(variant: Variant, hot_spot_moves_s: u32) -> Schedule {
        let fleet = Fleet::new(Scale::Tiny.size(), variant, 1, NOW_S);
        Schedule::new(Arc::new(fleet), 1, NonZeroU32::new(hot_spot_moves_s))
    }

    #[test]
    fn the_history_has_every_half_hour_once_and_keeps_up_with_the_clock() {
        for (variant, batches) in [(Variant::Plain, 800), (Variant::Scattered, 9_600)] {
            let mut schedule = schedule(variant, 0);
            let history = schedule.history(NOW_S);
            let rounds = history.iter().flat_map(|Delivery { batch, .. }| {
                batch.times_s().map(|time_s| (time_s, batch.collector))
            });
            let rounds: BTreeSet<_> = rounds.collect();
            assert_eq!((history.len(), rounds.len()), (batches, 9_600));
            assert_eq!(rounds.last(), Some(&(NOW_S - 100, 99)));
            assert!(schedule.history(NOW_S + 1).is_empty());
            assert_eq!(schedule.history(NOW_S + HISTORY_STEP_S).len(), 100);
        }
    }

    #[test]
    fn some_live_batches_are_late_or_doubled_and_none_shares_an_identity() {
        let mut schedule = schedule(Variant::Plain, 0);
        let live: Vec<_> = (0..10_000).map(|_| schedule.live(NOW_S)).collect();
        assert!((420..580).contains(&live.iter().filter(|d| d.batch.first_s < NOW_S).count()));
        assert!((70..130).contains(&live.iter().filter(|d| d.twice).count()));
        let identities: BTreeSet<_> =
            live.iter().map(|d| (d.batch.collector, d.batch.seq)).collect();
        assert_eq!(identities.len(), live.len());
    }

    #[test]
    fn the_hot_spot_moves() {
        let schedule = schedule(Variant::Plain, 60);
        let lying_in = |d, now_s| (0..100).filter(|&c| schedule.district(c, now_s) == d).count();
        assert_eq!((lying_in(0, NOW_S + 59), lying_in(37, NOW_S + 60)), (35, 35));
    }
}
