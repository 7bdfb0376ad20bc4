//! Weighs the streams by what they have sent, and moves some if the partitions are clearly uneven.
//!
//! The ledger has no clock, so time is counted in batches: a period lasts until each stream has had
//! about two. Claims stop short of the load at which a review steps in, and a review leaves the
//! loads well within it. So streams move only when the traffic has changed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfold_model::{Layout, PartitionId};

use super::{Home, Homes, SharedMap, Stream};

/// Loads, in means. A crowded partition is relieved, and a starved one (a new one, mostly) is fed.
const CROWDED: f64 = 1.4;
const RELIEVED: f64 = 1.2;
const STARVED: f64 = 0.35;
const FED: f64 = 0.9;
/// A stream that fits nowhere whole is cut into lanes of at most this many means.
const LANE: f64 = 0.2;
/// The first periods are short, so that a lone producer is soon spread. They double until each
/// partition gets enough batches in one for luck to matter little.
const FIRST_PERIOD_BATCHES: u64 = 16;
const PERIOD_BATCHES_PER_PARTITION: u64 = 128;

/// What has been committed since the last review.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Period {
    batches: u64,
    streams: u64,
    earlier_batches: u64,
}

impl Period {
    pub fn count(&mut self, home: &Home) {
        self.batches += 1;
        self.streams += u64::from(home.new_rows == 0);
    }

    pub fn is_over(&self, partitions: usize) -> bool {
        let grown = self.earlier_batches.min(PERIOD_BATCHES_PER_PARTITION * partitions as u64);
        self.batches >= grown.max(FIRST_PERIOD_BATCHES).max(2 * self.streams)
    }
}

impl Homes {
    pub(super) fn review(&mut self, layout: &Layout) {
        let Period { batches, streams, earlier_batches } = std::mem::take(&mut self.period);
        self.period.earlier_batches = earlier_batches + batches;
        self.weigh(batches as f64 / streams as f64);
        self.recount(layout);

        let mean = self.mean();
        let luck = mean / (batches as f64 / self.loads.len() as f64).sqrt();
        let crowded = self.loads.iter().filter(|&(_, &load)| load > CROWDED * mean + luck);
        let mut goals: BTreeMap<_, _> = crowded.map(|(&id, _)| (id, RELIEVED * mean)).collect();
        let starved = self.loads.values().filter(|&&load| load < STARVED * mean - luck);
        let hunger: f64 = starved.map(|load| FED * mean - load).sum();
        if hunger > 0.0 {
            // Each partition above the mean gives the same part of what it has to spare.
            let rich = || self.loads.iter().filter(|&(_, &load)| load > mean);
            let part = hunger / rich().map(|(_, load)| load - mean).sum::<f64>();
            for (&id, load) in rich() {
                let goal = load - part * (load - mean);
                goals.entry(id).and_modify(|it| *it = it.min(goal)).or_insert(goal);
            }
        }
        if !goals.is_empty() {
            self.shed(&goals, mean);
        }
    }

    /// Blends the period's rows into the weights, which remember a few periods.
    fn weigh(&mut self, rounds: f64) {
        let rate = |home: &Home| home.new_rows as f64 / rounds;
        // Only shares matter, so a past of large batches must not outweigh the present.
        let scale = self.streams.values().map(rate).sum::<f64>() / self.loads.values().sum::<f64>();
        let light = LANE * scale * self.mean();
        let weighed = self.streams.iter().map(|(&stream, home)| {
            let weight = (home.weight * scale + rate(home)) / 2.0;
            // A stream that was heavy only for a while goes back to one partition.
            let lanes = if weight < light { &home.lanes[..1] } else { &home.lanes };
            (stream, Home { lanes: lanes.into(), weight, new_rows: 0, batches: home.batches })
        });
        self.streams = weighed.collect::<SharedMap<_, _>>();
    }

    /// Moves streams out of partitions until each is down to its goal. Those of the heaviest values
    /// go first, since these are split already or have to be.
    fn shed(&mut self, goals: &BTreeMap<PartitionId, f64>, mean: f64) {
        let mut weights = BTreeMap::new();
        for (stream, home) in &self.streams {
            *weights.entry(stream.value).or_insert(0.0) += home.weight;
        }
        let streams = self.streams.clone();
        let mut streams: Vec<_> = streams.iter().collect();
        streams.sort_by(|(a, at_a), (b, at_b)| {
            let by_value = weights[&b.value].total_cmp(&weights[&a.value]);
            by_value.then(a.value.cmp(&b.value)).then(at_b.weight.total_cmp(&at_a.weight))
        });
        for (&stream, home) in streams {
            let is_over = |lane| goals.get(lane).is_some_and(|&goal| self.loads[lane] > goal);
            if home.lanes.iter().any(is_over) {
                self.resettle(stream, home, mean);
            }
        }
    }

    fn resettle(&mut self, stream: Stream, home: &Home, mean: f64) {
        home.lanes.iter().for_each(|&lane| self.add(stream.value, lane, -home.lane_weight()));
        let least = self.loads.values().copied().fold(mean, f64::min);
        let fits = least + home.weight <= RELIEVED * mean;
        let count = if fits { 1 } else { (home.weight / (LANE * mean)).ceil() as usize };
        let weight = home.weight / count as f64;
        let mut lanes: Vec<PartitionId> = Vec::new();
        for _ in 0..count {
            let has_capacity = |lane: &PartitionId| self.loads[lane] + weight <= mean;
            let lane = lanes.last().copied().filter(has_capacity);
            let lane = lane.or_else(|| self.fit(stream.value, mean - weight));
            let lane = lane.expect("a stream has a home, so there is a partition");
            self.add(stream.value, lane, weight);
            lanes.push(lane);
        }
        self.streams.insert_mut(stream, Home { lanes, ..home.clone() });
    }
}
