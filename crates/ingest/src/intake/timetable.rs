//! When a batch's copies and its commit leave.
//!
//! On a busy cluster a commit waits for the ledger's next [`Beat`] in any case. So a small batch does its
//! waiting here, and its copies leave just in time for that beat. The batches of one beat then share a
//! packet to each replica, a sync there, the packet with the replies, and one to the gateway.
//!
//! A producer that waits for each answer would be held to one batch a beat, and gather nothing by it.
//! Its batches wait neither here nor at the ledger. All of this is timing, on which no promise rests.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use tallyfold_ledger::{Arrival, Beat};
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

/// A larger copy fills packets by itself, and takes a time of its own.
const LARGEST_KEPT_BYTES: usize = 16 << 10;
/// Commits leave so long before the gateway's tick. Its answer should follow within the 40 ms after which
/// TCP sends a bare acknowledgement.
const COMMIT_LEAD: Duration = Duration::from_millis(10);
/// The copies of a beat are coded one after another, and the first waits so long for the rest.
const GATHERING: Duration = Duration::from_millis(1);
/// Copies that take longer are held up by some fault, and say nothing of the next.
const LONGEST_COPYING: Duration = Duration::from_millis(100);
/// A batch that follows so soon on its producer's last answer has most likely waited for that.
const PROMPT: Duration = Duration::from_millis(35);

#[derive(Default)]
pub struct Timetable(Mutex<State>);

#[derive(Default)]
struct State {
    copying: Estimate,
    /// Those with a batch in hand or just answered, by the hashes of their names.
    producers: HashMap<u64, Producer>,
    /// How many of them were left by the last pruning.
    pruned_to: usize,
}

#[derive(Default)]
struct Producer {
    /// How many of its batches wait for a beat. One that has sent those does not wait for each answer.
    waiting: u32,
    answered: Option<Instant>,
}

/// A time that most samples stay below, worked out as TCP does its timeout.
#[derive(Default)]
struct Estimate {
    mean: Duration,
    deviation: Duration,
}

/// One batch's times. The batch counts as answered when this is dropped.
pub struct Departure<'a> {
    timetable: &'a Timetable,
    producer: u64,
    is_awaited: bool,
    is_hurried: bool,
    planned: Instant,
    /// When the copies and the commit leave, if they are kept for a beat.
    times: Option<(Instant, Instant)>,
}

impl Timetable {
    /// Plans for a batch whose copy has so many bytes. Without a beat it leaves at once.
    pub fn plan(&self, producer: &str, copy_bytes: usize, beat: Option<Beat>) -> Departure<'_> {
        let (now, mut state) = (Instant::now(), self.0.lock());
        if state.producers.len() > 2 * state.pruned_to {
            state.producers.retain(|_, it| it.waiting > 0 || it.is_prompt(now));
            state.pruned_to = state.producers.len().max(64);
        }
        let producer = xxh3_64(producer.as_bytes());
        let known = state.producers.entry(producer).or_default();
        let is_awaited = known.waiting == 0 && known.is_prompt(now);
        known.waiting += u32::from(!is_awaited);
        let copying = state.copying.bound();
        let times = beat.filter(|_| !is_awaited && copy_bytes <= LARGEST_KEPT_BYTES).map(|beat| {
            let copies = beat.earlier_by(COMMIT_LEAD + copying).first_after(now);
            (copies, copies + copying)
        });
        Departure { timetable: self, producer, is_awaited, is_hurried: false, planned: now, times }
    }
}

impl Producer {
    fn is_prompt(&self, now: Instant) -> bool {
        self.answered.is_some_and(|at| now - at <= PROMPT)
    }
}

impl Estimate {
    fn note(&mut self, sample: Duration) {
        self.deviation = (self.deviation * 3 + sample.abs_diff(self.mean)) / 4;
        self.mean = (self.mean * 7 + sample) / 8;
    }

    fn bound(&self) -> Duration {
        self.mean + 2 * self.deviation
    }
}

impl Departure<'_> {
    /// Returns when the copies are to be made, and says until when they may then wait for each other.
    pub async fn wait_to_copy(&self) -> Option<Instant> {
        let (copies, _) = self.times?;
        sleep_until(copies).await;
        Some(copies + GATHERING)
    }

    /// Has the commit wait for no beat, since other batches wait for its answer.
    pub fn hurry(&mut self) {
        (self.is_hurried, self.times) = (true, None);
    }

    /// Called once the copies are durable. Runs the commit when it is due. A further try waits no more.
    pub async fn commit<T>(&mut self, commit: impl Future<Output = T>) -> T {
        let (copied, mut kept) = (Instant::now(), Duration::ZERO);
        if let Some((copies, due)) = self.times.take() {
            if copied - copies < LONGEST_COPYING {
                self.timetable.0.lock().copying.note(copied - copies);
            }
            kept = (copies - self.planned) + (due - copied);
            if copied < due {
                sleep_until(due).await;
            }
        }
        let arrival = if self.is_awaited || self.is_hurried {
            Arrival::Awaited
        } else {
            Arrival::kept_for(kept)
        };
        arrival.scope(commit).await
    }
}

impl Drop for Departure<'_> {
    fn drop(&mut self) {
        let mut state = self.timetable.0.lock();
        let producer = state.producers.entry(self.producer).or_default();
        producer.waiting -= u32::from(!self.is_awaited);
        producer.answered = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[tokio::test(start_paused = true)]
    async fn the_batches_of_a_beat_leave_together_and_in_time_for_it() {
        let (timetable, beat) = (Timetable::default(), Beat::new(Instant::now(), ms(100)));
        for round in 0..40 {
            let tick = beat.first_after(Instant::now());
            let mut first = timetable.plan(&format!("a{round}"), 100, Some(beat));
            sleep(ms(20)).await;
            let second = timetable.plan(&format!("b{round}"), 100, Some(beat));
            assert_eq!(first.wait_to_copy().await, second.wait_to_copy().await);
            sleep(ms(30)).await;
            let early = first.commit(async { tick - Instant::now() }).await;
            assert!(round < 5 || (ms(6)..=COMMIT_LEAD).contains(&early), "{round}: {early:?}");
            sleep_until(beat.first_after(Instant::now())).await;
        }
        assert_eq!(timetable.plan("large", 1 << 20, Some(beat)).wait_to_copy().await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_producer_that_waits_for_each_answer_skips_the_beat() {
        let (timetable, beat) = (Timetable::default(), Some(Beat::new(Instant::now(), ms(100))));
        let arrival =
            async || timetable.plan("p", 100, beat).commit(async { Arrival::current() }).await;
        assert_ne!(arrival().await, Arrival::Awaited);
        assert_eq!(arrival().await, Arrival::Awaited);
        sleep(2 * PROMPT).await;
        let _in_hand = timetable.plan("p", 100, beat);
        assert_ne!(arrival().await, Arrival::Awaited);
        assert_ne!(arrival().await, Arrival::Awaited);
    }
}
