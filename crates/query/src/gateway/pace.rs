//! Lets those who ask one text about a sliding window share one reading of the clock.
//!
//! Where times have no gaps, each reading of `now()` makes a new question, which no wave can bring
//! up to date. So the askers of a text that keeps making new questions wait for its next *tick*.
//! Then theirs are one question, and the workers are asked ten times a second however many ask.
//!
//! A tick can be joined only until its clock is read. So `now()` still lies between each asker's
//! request and its reply. Nothing else is shared here: each learns the newest snapshot as ever.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::Question;
use crate::recent::Recent;

/// The time between ticks. It is longer where that would leave more than two askings under way.
const SHORTEST_REST: Duration = Duration::from_millis(100);
const LONGEST_REST: Duration = Duration::from_secs(1);
/// A text slides while it makes new questions this often, apart from its rests. With times in
/// whole seconds it makes fewer, and is better served at once.
const SLIDES_WITHIN: Duration = Duration::from_millis(500);
/// No asker spends more than one part in so many of its timeout on a rest.
const TIMEOUT_PARTS: u32 = 4;
/// A client that asks on its own, time after time, gains nothing by waiting. So only the first few of
/// so many ticks without company are waited for.
const LONELY_TICKS: u32 = 64;
const LONELY_WAITS: u32 = 4;
const REMEMBERED_BYTES: usize = 512 << 10;
const BYTES_EACH: usize = 256;

/// Of the texts that have lately been asked.
pub struct Paces(Recent<String, Pace>);

/// How one text is let in.
#[derive(Clone, Debug, Default)]
pub struct Pace(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// When it last made a new question.
    renewed: Option<Instant>,
    /// Whether that was soon after the one before. Once proves nothing: a text in whole seconds may
    /// first be asked just before one ends.
    was_renewed_soon: bool,
    is_sliding: bool,
    last_asking: Duration,
    tick: Option<Arc<Tick>>,
    /// How many ticks have been made since one was last joined.
    lonely: u32,
}

#[derive(Debug)]
struct Tick {
    due: Instant,
    micros: Mutex<Option<i64>>,
}

/// One asker's part in a tick, until its asking ends in whatever way.
pub struct Seat {
    pace: Pace,
    tick: Arc<Tick>,
    planned: Option<Instant>,
}

impl Default for Paces {
    fn default() -> Self {
        Self(Recent::new(REMEMBERED_BYTES))
    }
}

impl Paces {
    pub fn of(&self, question: &Question) -> Pace {
        if !question.may_cache() {
            return Pace::default();
        }
        self.0.get(&question.sql).unwrap_or_else(|| {
            let pace = Pace::default();
            self.0.put(question.sql.clone(), pace.clone(), BYTES_EACH + question.sql.len());
            pace
        })
    }
}

impl Pace {
    /// Nearly always the asker has a tick to itself, at once.
    pub async fn wait(&self, timeout: Duration) -> Seat {
        let now = Instant::now();
        let tick = self.0.lock().join(now, timeout).unwrap_or_else(|| Tick::at(now));
        if now < tick.due {
            sleep_until(tick.due).await;
        }
        Seat { pace: self.clone(), tick, planned: None }
    }

    /// Notes that the text has made a question which the gateway did not have, and which it will
    /// share with whoever else asks that.
    pub fn note_new(&self) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let is_soon = state.was_renewed_near(now);
        state.is_sliding |= is_soon && state.was_renewed_soon;
        (state.renewed, state.was_renewed_soon) = (Some(now), is_soon);
    }
}

impl State {
    fn rest(&self) -> Duration {
        (self.last_asking / 2).clamp(SHORTEST_REST, LONGEST_REST)
    }

    fn was_renewed_near(&self, time: Instant) -> bool {
        self.renewed.is_some_and(|renewed| time < renewed + self.rest() + SLIDES_WITHIN)
    }

    /// The next tick, if it is worth waiting for.
    fn join(&mut self, now: Instant, timeout: Duration) -> Option<Arc<Tick>> {
        if !self.is_sliding || timeout / TIMEOUT_PARTS < self.rest() {
            return None;
        }
        if self.tick.as_ref().is_some_and(|tick| tick.micros.lock().is_none()) {
            self.lonely = 0;
        } else {
            let last = self.tick.as_ref().filter(|_| self.lonely < LONELY_WAITS);
            self.tick = Some(Tick::at(last.map_or(now, |last| now.max(last.due + self.rest()))));
            self.lonely = (self.lonely + 1) % LONELY_TICKS;
        }
        self.tick.clone()
    }
}

impl Tick {
    fn at(due: Instant) -> Arc<Self> {
        Arc::new(Self { due, micros: Mutex::default() })
    }
}

impl Seat {
    /// The time that the question is planned at.
    pub fn now_micros(&mut self, shared_micros: i64) -> i64 {
        self.planned = Some(Instant::now());
        *self.tick.micros.lock().get_or_insert(shared_micros)
    }
}

/// Only an asking that has ended shows that a text no longer slides. In a stall it stays paced.
impl Drop for Seat {
    fn drop(&mut self) {
        let Some(planned) = self.planned else { return };
        let mut state = self.pace.0.lock();
        state.is_sliding &= state.was_renewed_near(planned);
        state.last_asking = planned.elapsed();
    }
}
