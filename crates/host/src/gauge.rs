//! A window that finds its own width.
//!
//! Nobody knows that beforehand. But if even the *quickest* batch of a period was much slower than batches
//! can be, all of them stood in some queue, and the window narrows. A large batch or a frozen worker does
//! not have that effect, since others still go through quickly.

use std::{ops::RangeInclusive, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Demand, Place, Queue};

/// A period lasts at least this long, and until a batch that began in it has ended.
const PERIOD: Duration = Duration::from_millis(100);
/// For so long after it has narrowed, it widens by small steps.
const CAUTION: Duration = Duration::from_secs(2);
/// The best time is forgotten at this pace, in case disks or links have slowed for good.
const FORGETTING: u32 = 2000;
/// A batch is allowed the time that its bytes take at this speed, so that a large one is not taken for late.
const BYTES_PER_SECOND: f64 = 4e6;

/// Places for work that is on its way to other nodes. There are more of them the longer that way is.
pub struct Gauge {
    /// Its width is the window's.
    pub places: Queue,
    widths: RangeInclusive<usize>,
    idle_width: usize,
    slack: Duration,
    readings: Mutex<Readings>,
}

struct Readings {
    best: Duration,
    narrowed: Option<Instant>,
    period: Instant,
    /// Of this period, less the allowance for its bytes.
    quickest: Duration,
    /// The most places that have been held or waited for in this period.
    most_in_demand: usize,
}

impl Gauge {
    /// It is wider than `idle_width` only while batches need that, so a storm finds it no wider.
    /// `slack` is the time in queues that is put up with.
    pub fn new(widths: RangeInclusive<usize>, idle_width: usize, slack: Duration) -> Self {
        let (best, quickest, period) = (Duration::MAX, Duration::MAX, Instant::now());
        let readings =
            Readings { best, narrowed: None, period, quickest, most_in_demand: 0 }.into();
        Self { places: Queue::new(idle_width), widths, idle_width, slack, readings }
    }

    /// Waits for places, in turns with the other flows.
    pub async fn enter(&self, flow: u64, demand: Demand, patience: Duration) -> Option<Place> {
        self.places.portion(Some(flow), usize::MAX).enter_within(demand, patience).await
    }

    /// Whether the next batch would have to wait.
    pub fn is_full(&self) -> bool {
        self.places.taken() >= self.places.width()
    }

    /// Notes that a batch can come through in this time. A window that has not been full for a while is
    /// narrowed to its idle width.
    pub fn note_possible(&self, took: Duration) {
        let readings = &mut *self.readings.lock();
        readings.best = readings.best.min(took);
        if readings.period.elapsed() >= CAUTION && self.places.width() > self.idle_width {
            self.places
                .set_width((2 * self.places.taken()).clamp(self.idle_width, self.places.width()));
        }
    }

    /// Notes that a batch of this size has come through.
    pub fn note(&self, began: Instant, bytes: usize) {
        let (took, in_demand) = (began.elapsed(), self.places.taken() + self.places.wanted());
        let allowance = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
        let readings = &mut *self.readings.lock();
        readings.best = readings.best.min(took);
        readings.quickest = readings.quickest.min(took.saturating_sub(allowance));
        readings.most_in_demand = readings.most_in_demand.max(in_demand);
        if readings.period.elapsed() >= PERIOD && began >= readings.period {
            self.end_period(readings);
        }
    }

    fn end_period(&self, readings: &mut Readings) {
        let Readings { best, narrowed, period, quickest, most_in_demand } = *readings;
        let width = self.places.width();
        // Between far sites, another leader or gateway may double a batch's round trips. That is no queue.
        let is_queueing = quickest > best + self.slack.max(best);
        let wanted = match is_queueing {
            true => width.min(most_in_demand) * 2 / 3,
            false if narrowed.is_some_and(|at| at.elapsed() < CAUTION) => width + width.div_ceil(8),
            false => width + width.div_ceil(2),
        };
        let widest = (2 * most_in_demand).min(*self.widths.end()).max(self.idle_width);
        self.places.set_width(wanted.clamp(*self.widths.start(), widest));
        *readings = Readings {
            best: best + period.elapsed() / FORGETTING,
            narrowed: is_queueing.then(Instant::now).or(narrowed),
            period: Instant::now(),
            quickest: Duration::MAX,
            most_in_demand: 0,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The width of a full window, after its batches have taken one time and then another.
    async fn width_after(before_ms: u64, after_ms: u64) -> usize {
        let gauge = Gauge::new(4..=1024, 8, Duration::from_millis(30));
        gauge.note_possible(Duration::from_millis(before_ms));
        for _ in 0..10 {
            let (_all, began) = (gauge.places.try_enter(gauge.places.width()), Instant::now());
            tokio::time::sleep(Duration::from_millis(after_ms)).await;
            gauge.note(began, 0);
        }
        gauge.places.width()
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_narrows_it_and_a_farther_leader_does_not() {
        assert_eq!([width_after(5, 45).await, width_after(65, 200).await], [4, 4]);
        assert!(width_after(65, 105).await > 100);
    }
}
