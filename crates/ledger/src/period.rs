//! How long the beat of the [group commit](crate::group_commit) is. Plain state, like that.
//!
//! A long beat saves packets only under a *steady* load, whose requests keep coming whether or not the
//! earlier ones have been answered. A burst, or clients that wait for their answers, would only be slowed
//! by it. So the beat is short until such a load has lasted a while.
//!
//! A producer that pauses between an answer and its next batch keeps to a short beat, but passes a long one
//! with a tick of its own. Where those are many, the long beat would cost more ticks than it saves.
//!
//! Where the voters are far apart or slow, answers are late enough already, and the long beat is shorter
//! by the time that they take to agree.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

pub(crate) const SHORT: Duration = Duration::from_millis(35);
/// A load is steady once it is so many requests ahead of this rate, and until it has fallen back to a third
/// of them. Only those count that come long after an answer.
const STEADY_SURPLUS: f64 = 24.0;
const STEADY_PER_SECOND: f64 = 6.0;
/// For so long after another replica has told of a steady load, the beat stays long.
const TOLD_FOR: Duration = Duration::from_secs(1);
/// The quickest round of consensus within this time counts, so that a stall is not taken for distance.
const TIMED_FOR: Duration = Duration::from_secs(3);
/// The beat is shortened in such steps, and so seldom changes.
const STEP_MS: u64 = 10;

pub(crate) struct Period {
    longest: Duration,
    /// The recent rounds that no later one was quicker than, oldest first: when each ended, and what it took.
    rounds: VecDeque<(Instant, Duration)>,
    surplus: f64,
    /// How many [paced](crate::Arrival::Paced) commits have come since requests were last counted.
    paced: usize,
    counted: Instant,
    is_steady: bool,
    told_until: Instant,
}

impl Period {
    pub fn new(longest: Duration, now: Instant) -> Self {
        let rounds = VecDeque::new();
        Self {
            longest,
            rounds,
            surplus: 0.0,
            paced: 0,
            counted: now,
            is_steady: false,
            told_until: now,
        }
    }

    pub fn get(&self, now: Instant) -> Duration {
        let short = SHORT.min(self.longest);
        if !self.is_steady && now >= self.told_until {
            return short;
        }
        let quickest_ms = self.rounds.front().map_or(0, |(_, took)| took.as_millis() as u64);
        let spent = Duration::from_millis(quickest_ms - quickest_ms % STEP_MS);
        self.longest.saturating_sub(spent).max(short)
    }

    /// Whether this replica's own clients make a steady load.
    pub fn is_steady(&self) -> bool {
        self.is_steady
    }

    /// Another replica's do.
    pub fn note_steady_elsewhere(&mut self, now: Instant) {
        self.told_until = now + TOLD_FOR;
    }

    pub fn note_paced(&mut self) {
        self.paced += 1;
    }

    /// Notes so many requests that have come by themselves since the last call.
    pub fn note_unprompted(&mut self, now: Instant, requests: usize) {
        let elapsed = now - std::mem::replace(&mut self.counted, now);
        let left = (self.surplus - STEADY_PER_SECOND * elapsed.as_secs_f64()).max(0.0);
        // A paced commit may have passed for one of them, and outweighs another.
        let requests = requests.saturating_sub(2 * std::mem::take(&mut self.paced));
        // One burst is no steady load, however large.
        let counted = (requests as f64).min(STEADY_SURPLUS / 8.0);
        self.surplus = (left + counted).min(STEADY_SURPLUS);
        let needed = if self.is_steady { STEADY_SURPLUS / 3.0 } else { STEADY_SURPLUS };
        self.is_steady = self.surplus >= needed;
    }

    /// The voters have taken so long to agree on a tick.
    pub fn note_round(&mut self, now: Instant, took: Duration) {
        self.rounds.retain(|&(ended, other)| other < took && now - ended < TIMED_FOR);
        self.rounds.push_back((now, took));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The period after ticks 50 ms apart, each with its unprompted requests and the time of its round.
    fn period_ms(ticks: impl IntoIterator<Item = (usize, u64)>) -> u128 {
        let mut now = Instant::now();
        let mut period = Period::new(Duration::from_millis(100), now);
        for (requests, took_ms) in ticks {
            now += Duration::from_millis(50);
            period.note_unprompted(now, requests);
            period.note_round(now, Duration::from_millis(took_ms));
        }
        period.get(now).as_millis()
    }

    #[test]
    fn the_beat_is_long_only_while_a_load_is_steady() {
        let steady = [(2, 1); 40];
        assert_eq!(period_ms(steady), 100);
        assert_eq!(period_ms([(500, 1); 3]), 35);
        assert_eq!(period_ms((0..400).map(|nth| (usize::from(nth % 4 == 0), 1))), 35);
        assert_eq!(period_ms(steady.into_iter().chain([(0, 1); 20])), 100);
        assert_eq!(period_ms(steady.into_iter().chain([(0, 1); 60])), 35);
    }

    #[test]
    fn paced_producers_keep_the_beat_short_unless_other_requests_are_more() {
        for (unprompted, expected_ms) in [(2, 35), (5, 100)] {
            let start = Instant::now();
            let mut period = Period::new(Duration::from_millis(100), start);
            for tick in 0..100 {
                period.note_paced();
                period.note_unprompted(start + SHORT * tick, unprompted);
            }
            assert_eq!(period.get(start + SHORT * 100).as_millis(), expected_ms);
        }
    }

    #[test]
    fn distance_shortens_the_beat_and_a_stall_does_not() {
        let after = |rounds_ms: &[u64]| {
            let rounds = rounds_ms.iter().copied().cycle().take(100);
            period_ms([0].into_iter().chain(rounds).map(|took_ms| (2, took_ms)))
        };
        assert_eq!([&[2, 900][..], &[34, 38], &[400]].map(after), [100, 70, 35]);
    }
}
