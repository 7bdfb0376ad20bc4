//! Weighs the streams and slots by what they have sent, and moves some if the partitions of a region
//! are clearly uneven.
//!
//! Claims stop short of the load at which a review steps in, and a review leaves the loads well within
//! it. So producers move only when the traffic or the free space has changed, and never to another region.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_model::{Layout, PartitionId, Space, Version};

use super::{Area, Areas, ClusterVersion, Home, Homes, Loads, SharedMap, Stream};

/// Loads, in means. A crowded partition is relieved, and a starved one (a new one, mostly) is fed.
const CROWDED: f64 = 1.4;
const RELIEVED: f64 = 1.2;
const STARVED: f64 = 0.35;
const FED: f64 = 0.9;
/// A stream that fits nowhere whole is cut into lanes of at most this many means.
const LANE: f64 = 0.2;

/// The load that each of some partitions is to come down to.
type Goals = BTreeMap<PartitionId, f64>;

/// The load that a partition without ample space may keep. A full one does not even keep those that
/// weigh nothing.
fn goal_of(space: Space, mean: f64) -> f64 {
    if space == Space::Full { f64::NEG_INFINITY } else { space.share() * mean }
}

/// `batches` is how many the loads of the region were measured over.
fn goals(areas: &Areas, loads: &Loads, region: Area, batches: f64) -> Goals {
    let (mean, cramped) = (areas.mean(loads, region), areas.cramped(region));
    let region = &areas.regions[&region];
    let all = || region.iter().map(|&id| (id, loads.of(id)));
    let luck = mean / (batches / region.len() as f64).sqrt();
    let crowded = all().filter(|&(_, load)| load > CROWDED * mean + luck);
    let mut goals: Goals = crowded.map(|(id, _)| (id, RELIEVED * mean)).collect();
    let starved = all().filter(|&(_, load)| load < STARVED * mean - luck);
    let mut hunger: f64 = starved.map(|(_, load)| FED * mean - load).sum();
    for &(id, space) in cramped {
        let share = space.share() * mean;
        if loads.of(id) > CROWDED * share {
            goals.insert(id, goal_of(space, mean));
            hunger -= loads.of(id) - share;
        }
    }
    if hunger > 0.0 {
        // Each partition above the mean gives the same part of what it has to spare.
        let rich = || all().filter(|&(_, load)| load > mean);
        let part = hunger / rich().map(|(_, load)| load - mean).sum::<f64>();
        for (id, load) in rich() {
            let goal = load - part * (load - mean);
            goals.entry(id).and_modify(|it| *it = it.min(goal)).or_insert(goal);
        }
    }
    goals
}

impl Homes {
    pub(super) fn review(&mut self, version: &ClusterVersion) {
        let (batches, rounds) = (self.period.batches as f64, self.period.rounds());
        self.period = self.period.next();
        self.weigh(rounds);
        self.settle_heavy_producers(rounds);

        // Until the recount below, the loads include those of the pools.
        self.loads = Arc::new(self.loads_with_pools(rounds));
        let (areas, total) = (self.areas.clone(), self.loads.total());
        for &region in areas.regions.keys() {
            let share = areas.sum(&self.loads, region) / total;
            let mean = areas.mean(&self.loads, region);
            let goals = (share > 0.0).then(|| goals(&areas, &self.loads, region, share * batches));
            if let Some(goals) = goals.filter(|goals| !goals.is_empty()) {
                self.shed(&goals, mean, version);
                self.pools.shed(&areas, Arc::make_mut(&mut self.loads), &goals, rounds);
            }
        }
        let mut of_pools = Loads::clone(&self.loads);
        self.recount();
        areas
            .regions
            .values()
            .flatten()
            .for_each(|&id| of_pools.add(id, -self.loads.of(id).min(of_pools.of(id))));
        self.pools.begin_period(&areas, &of_pools);
    }

    /// Moves producers out of a partition whose space has just changed. That cannot wait for a review, since
    /// none falls due while full disks keep all batches from being saved.
    pub(in crate::rules) fn relieve(
        &mut self,
        (layout, version): (&Arc<Layout>, &ClusterVersion),
        partition: PartitionId,
    ) {
        self.follow(layout);
        let areas = self.areas.clone();
        let region = areas.region_of(partition);
        let mean = areas.mean(&self.loads, region);
        let cramped = areas.cramped(region).iter();
        self.shed(&cramped.map(|&(id, space)| (id, goal_of(space, mean))).collect(), mean, version);
        self.recount();
        self.pools.vacate(&areas, region);
    }

    fn loads_with_pools(&self, rounds: f64) -> Loads {
        let mut loads = Loads::clone(&self.loads);
        self.pools.new_rows().for_each(|(partition, rows)| loads.add(partition, rows / rounds));
        loads
    }

    fn means(&self, loads: &Loads) -> BTreeMap<Area, f64> {
        self.areas.regions.keys().map(|&id| (id, self.areas.mean(loads, id))).collect()
    }

    /// Blends the period's rows into the weights, which remember a few periods.
    fn weigh(&mut self, rounds: f64) {
        let rate = |home: &Home| home.new_rows as f64 / rounds;
        // Only shares matter, so a past of large batches must not outweigh the present.
        let (rates, weights) = (self.streams.values().map(rate).sum::<f64>(), self.loads.total());
        let scale = if weights > 0.0 { rates / weights } else { 0.0 };
        let means = self.means(&self.loads);
        let weighed = self.streams.iter().map(|(&stream, home)| {
            let weight = (home.weight * scale + rate(home)) / 2.0;
            // A stream that was heavy only for a while goes back to one partition.
            let light = LANE * scale * means[&self.areas.region_of(home.lanes[0])];
            let lanes = if weight < light { &home.lanes[..1] } else { &home.lanes };
            (stream, Home { lanes: lanes.into(), weight, new_rows: 0, ..*home })
        });
        self.streams = weighed.collect::<SharedMap<_, _>>();
        self.recount();
    }

    /// A pooled producer that is heavy by itself gets a home of its own, which can be moved alone.
    fn settle_heavy_producers(&mut self, rounds: f64) {
        let means = self.means(&self.loads_with_pools(rounds));
        let fewest_rows = |partition| LANE * rounds * means[&self.areas.region_of(partition)];
        for (stream, partition, rows) in self.pools.take_heavy(fewest_rows) {
            let weight = rows / rounds;
            self.insert(
                stream,
                Home { lanes: vec![partition], weight, batches: u8::MAX, ..Home::default() },
            );
        }
    }

    /// Moves streams out of partitions until each is down to its goal. Those of the heaviest values
    /// go first, since these are split already or have to be.
    fn shed(&mut self, goals: &Goals, mean: f64, version: &ClusterVersion) {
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
            let is_over = |lane: &PartitionId| {
                goals.get(lane).is_some_and(|&goal| self.loads.of(*lane) > goal)
            };
            if home.lanes.iter().any(is_over) {
                let movers =
                    if version.has(Version::V12) { self.household(stream) } else { vec![stream] };
                if movers[0] == stream {
                    self.resettle(&movers, mean);
                }
            }
        }
    }

    /// Gives some streams the same new lanes, which are chosen for the first of them.
    fn resettle(&mut self, streams: &[Stream], mean: f64) {
        let homes = Vec::from_iter(streams.iter().map(|&it| (it, self.streams[&it].clone())));
        for (stream, home) in &homes {
            home.lanes.iter().for_each(|&lane| self.add(stream.value, lane, -home.lane_weight()));
        }
        let (stream, home) = &homes[0];
        let whole: f64 = homes.iter().map(|(_, home)| home.weight).sum();
        let origin = self.areas.origin_beside(home.lanes[0], home.site);
        let region = self.areas.regions[&origin.region].iter();
        let least = region.map(|&id| self.loads.of(id)).fold(mean, f64::min);
        let fits = least + whole <= RELIEVED * mean;
        let count = if fits { 1 } else { (whole / (LANE * mean)).ceil() as usize };
        let weight = whole / count as f64;
        let mut lanes: Vec<PartitionId> = Vec::new();
        for _ in 0..count {
            let has_capacity = |lane: &PartitionId| self.loads.of(*lane) + weight <= mean;
            let lane = lanes.last().copied().filter(has_capacity);
            let lane = lane.or_else(|| {
                let among = self.nearest_within(origin, mean - weight);
                self.loads.emptiest_of(self.places_among(stream.value, among), mean - weight, among)
            });
            let lane = lane.expect("a stream has a home, so there is a partition");
            self.add(stream.value, lane, weight);
            lanes.push(lane);
        }
        for (stream, home) in homes {
            self.streams.insert_mut(stream, Home { lanes: lanes.clone(), ..home });
        }
    }
}
