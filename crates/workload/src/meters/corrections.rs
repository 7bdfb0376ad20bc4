//! Which readings come again with other values, in the variants with corrections.

use std::collections::VecDeque;
use std::ops::Range;

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;

use super::{Batch, Fleet, HISTORY_STEP_S, HOUR_S, Reading, Topic};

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
    /// For each partition of a topic, its batches in the order of time.
    records: Vec<Vec<Batch>>,
}

impl Corrector {
    pub fn new(fleet: &Fleet, first_history_s: i64) -> Self {
        let recent_s = vec![VecDeque::new(); fleet.producers() as usize];
        let records = vec![Vec::new(); fleet.topic().map_or(0, |it| it.partitions as usize)];
        Self { first_history_s, recent_s, records }
    }

    /// The corrections that ride in a batch, as many as a share of its own rows. A late batch is never corrected.
    pub fn corrections_in(
        &mut self,
        fleet: &Fleet,
        batch: &Batch,
        share: f64,
        random: &mut Xoshiro256PlusPlus,
    ) -> Vec<Reading> {
        let &Batch { producer, rounds, .. } = batch;
        if let Some(topic) = fleet.topic() {
            let count = share * topic.places(producer, batch.seq).len() as f64;
            let sent = &mut self.records[producer as usize];
            let picks = 0..rounded_at_random(count, random);
            let corrections =
                picks.filter_map(|_| pick_record(fleet, topic, sent, random)).collect();
            if sent.last().is_none_or(|newest| newest.rounds.first_s <= rounds.first_s) {
                sent.push(*batch);
            }
            return corrections;
        }
        let count = share * f64::from(rounds.count) * f64::from(fleet.size().meters_each);
        let corrections = self.pick(fleet, producer..producer + 1, count, random);
        rounds.times_s().for_each(|time_s| self.note(producer, time_s));
        corrections
    }

    fn note(&mut self, collector: u32, time_s: i64) {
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
        let count = rounded_at_random(count, random);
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

/// A new value for a row of those batches that a partition of the topic has sent.
fn pick_record(
    fleet: &Fleet,
    topic: Topic,
    sent: &[Batch],
    random: &mut Xoshiro256PlusPlus,
) -> Option<Reading> {
    let before = |time_s| sent.partition_point(|it| it.rounds.first_s < time_s);
    let recent = &sent[before(sent.last()?.rounds.first_s - HOUR_S)..];
    let history = &sent[..before(fleet.present_s())];
    let batch =
        if history.is_empty() || random.random() { recent } else { history }.choose(random)?;
    let place = random.random_range(topic.places(batch.producer, batch.seq));
    fleet.read_record_again(topic, batch, place, random.random())
}

fn rounded_at_random(count: f64, random: &mut Xoshiro256PlusPlus) -> usize {
    (count + random.random::<f64>()) as usize
}
