//! Has a node's periodic chores wake it together.
//!
//! To wake an idle core costs more than most chores do, and a node has a dozen of them. Each timer even
//! wakes it twice, since tokio first moves it from a slot of 64 ms to a finer one. So their pauses end on
//! one grid, whose points are the starts of such slots.

use std::{sync::OnceLock, time::Duration};

use tokio::time::{Instant, sleep_until};

/// The distance between two points of the grid. It falls in step with no period of CPU throttling.
pub const REST_STEP: Duration = Duration::from_millis(256);

static ORIGIN: OnceLock<Instant> = OnceLock::new();

/// Lays the grid. It is called just before the process builds its runtime, whose slots count from then.
/// Without it, as in a simulation, each rest lasts just as long as asked.
pub fn begin_rests() {
    ORIGIN.get_or_init(Instant::now);
}

/// Sleeps for a pause of about [`REST_STEP`] or more, give or take half a step.
pub async fn rest(pause: Duration) {
    sleep_until(end_of_rest(pause)).await;
}

/// When such a pause ends if it begins now.
pub fn end_of_rest(pause: Duration) -> Instant {
    let asked = Instant::now() + pause;
    ORIGIN.get().map_or(asked, |&origin| nearest_point(origin, asked))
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
