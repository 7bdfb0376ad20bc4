//! Has a node's periodic chores wake it together.
//!
//! To wake an idle core costs more than most chores do, and a node has a dozen of them. Each timer even
//! wakes it twice, since tokio first moves it from a slot of 64 ms to a finer one. So their pauses end on
//! one grid, whose points are the starts of such slots.

use std::{sync::OnceLock, time::Duration};

use tokio::time::{Instant, sleep_until};

use crate::Host;

/// The distance between two points of the grid. It falls in step with no period of CPU throttling.
pub const REST_STEP: Duration = Duration::from_millis(256);

/// An erasure waits for a dozen chores one after another, each of which may pause for one part in so many of its deadline.
const PAUSES_IN_AN_ERASURE: u32 = 60;
const SHORTEST_ERASURE_PAUSE: Duration = Duration::from_millis(25);

static ORIGIN: OnceLock<Instant> = OnceLock::new();

/// Lays the grid. It is called just before the process builds its runtime, whose slots count from then.
/// Without it, as in a simulation, each rest lasts just as long as asked.
pub fn begin_rests() {
    ORIGIN.get_or_init(Instant::now);
}

/// Sleeps for a pause, give or take half a [`REST_STEP`]. One that is well below a step is exact.
pub async fn rest(pause: Duration) {
    sleep_until(end_of_rest(pause)).await;
}

/// When such a pause ends if it begins now.
pub fn end_of_rest(pause: Duration) -> Instant {
    let asked = Instant::now() + pause;
    if pause >= REST_STEP * 3 / 4 { on_the_grid(asked) } else { asked }
}

/// The point of the grid that is nearest to a moment.
pub fn on_the_grid(moment: Instant) -> Instant {
    ORIGIN.get().map_or(moment, |&origin| nearest_point(origin, moment))
}

impl Host {
    /// The same for a node that must erase removed rows within this time.
    pub fn with_erasure_deadline(self, within: Duration) -> Self {
        let longest_erasure_pause = SHORTEST_ERASURE_PAUSE.max(within / PAUSES_IN_AN_ERASURE);
        Self { longest_erasure_pause, ..self }
    }

    /// The pause of a chore that erasures wait for. It is the usual one, unless their deadline is short.
    pub fn erasure_pause(&self, usual: Duration) -> Duration {
        usual.min(self.longest_erasure_pause)
    }
}

fn nearest_point(origin: Instant, moment: Instant) -> Instant {
    let latest = moment + REST_STEP / 2;
    latest - Duration::from_nanos(((latest - origin).as_nanos() % REST_STEP.as_nanos()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_that_end_near_each_other_end_together() {
        let origin = Instant::now();
        let at = |millis| origin + Duration::from_millis(millis);
        let ends = [900, 1001, 1151, 1152].map(|millis| nearest_point(origin, at(millis)));
        assert_eq!(ends, [1024, 1024, 1024, 1280].map(at));
    }
}
