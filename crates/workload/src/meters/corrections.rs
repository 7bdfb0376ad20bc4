//! Which readings come again with other values, in the variant `corrected`.

use std::collections::VecDeque;
use std::ops::Range;

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use super::{Fleet, HISTORY_STEP_S, HOUR_S, Reading};

/// So many of all readings come again.
pub const CORRECTED_SHARE: f64 = 0.02;
/// So many of the live corrections come from the editing producer, and not from collectors.
pub const EDITED_SHARE: f64 = 0.25;

/// Picks readings that have been sent. Half are under an hour old, and the rest lie anywhere in the history.
#[derive(Debug)]
pub struct Corrector {
    first_history_s: i64,
    /// For each collector, when it has read its meters within the last hour.
    recent_s: Vec<VecDeque<i64>>,
}

impl Corrector {
    pub fn new(fleet: &Fleet, first_history_s: i64) -> Self {
        Self { first_history_s, recent_s: vec![VecDeque::new(); fleet.producers() as usize] }
    }

    /// Notes that a collector has read its meters. A late report is never picked.
    pub fn note(&mut self, collector: u32, time_s: i64) {
        let recent_s = &mut self.recent_s[collector as usize];
        if recent_s.back().is_none_or(|&newest_s| newest_s < time_s) {
            recent_s.push_back(time_s);
            while recent_s.pop_front_if(|oldest_s| *oldest_s <= time_s - HOUR_S).is_some() {}
        }
    }

    /// About `count` new values for some collectors' readings.
    pub fn pick(
        &self,
        fleet: &Fleet,
        collectors: Range<u32>,
        count: f64,
        random: &mut Xoshiro256PlusPlus,
    ) -> Vec<Reading> {
        let count = (count + random.random::<f64>()) as usize;
        let meters_each = fleet.size().meters_each;
        let pick = |_| {
            let meter =
                random.random_range(collectors.start * meters_each..collectors.end * meters_each);
            let recent_s = &self.recent_s[(meter / meters_each) as usize];
            let history_s = fleet.present_s().min(*recent_s.back()?) - self.first_history_s;
            let time_s = if history_s < 0 || random.random() {
                recent_s[random.random_range(..recent_s.len())]
            } else {
                let step = random.random_range(0..=history_s / HISTORY_STEP_S);
                self.first_history_s + step * HISTORY_STEP_S
            };
            fleet.read_again(meter, time_s, random.random())
        };
        (0..count).filter_map(pick).collect()
    }
}
