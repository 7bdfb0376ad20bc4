//! Which partition each producer of a table writes to. Only ever a hint: no answer rests on it.
//!
//! Three wishes pull against each other. The rows of one `cluster_by` value should lie in one
//! partition, where its groups can be finished. A producer should never move, or whatever it reports
//! on is in two places. And no partition should get much more than the mean of its region.
//!
//! A producer's batches with one main value are a *stream*. At its first batch a stream *claims* a home in
//! the region where it enters: a partition that has its value and space, or failing that the emptiest.
//! The ledger decides, so all gateways agree however many first batches arrive at once. Afterwards a
//! gateway reads the home in its own replica. The streams of one [producer](producers) keep together.
//!
//! Only a table's first streams get homes of their own. They are a [`sample`] of what each value
//! weighs, by which [`pools`] are laid out for all later producers. Only the [`review`] moves anybody,
//! and only to mend a clear imbalance, or because a partition is running out of space.

mod areas;
#[cfg(test)]
mod fleet_tests;
mod loads;
mod period;
mod pools;
#[cfg(test)]
mod producer_tests;
mod producers;
mod request;
mod review;
mod sample;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, sync::Arc};

use rpds::RedBlackTreeMapSync as SharedMap;
use serde::{Deserialize, Serialize};
use tallyfold_model::{ClusterKey, KeySet, Layout, PartitionId, Version};

pub use self::request::{HomeRequest, Placed, Stream};
use self::{
    areas::{Area, Areas, Origin},
    loads::Loads,
    period::Period,
    pools::{Bucket, PoolId, Pools},
    producers::MOST_STREAMS_OF_A_SETTLER,
    request::{Value, value_of},
    sample::Samples,
};
use super::{
    commit::{Commit, Parts},
    versions::ClusterVersion,
};

/// So many streams of a table get homes of their own. That is a hundred for each partition of a
/// thousand nodes, and foretells a partition's load to within a tenth.
const EARLY_STREAMS: usize = 1 << 15;
/// The trials of pools may raise the streams to this many.
const MOST_STREAMS_WITH_TRIALS: usize = MOST_STREAMS - MOST_STREAMS / 16;
/// Beyond this many streams in a table, the lightest are forgotten.
const MOST_STREAMS: usize = 1 << 16;
/// How full a partition may get, in means, before a value that it holds takes one more. Splitting a
/// whole value costs every query far more than widening one that is split already.
const SPACE_FOR_A_WHOLE_VALUE: f64 = 1.25;
const SPACE_FOR_A_SPLIT_VALUE: f64 = 1.1;

/// To send a producer from lane to lane spares a copy of each batch, and costs two calls to a gateway.
const FEWEST_ROWS_WORTH_A_TURN: u32 = 500;

/// The partitions that a stream's batches go to in turn: one, unless it is too heavy for one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Home {
    pub lanes: Vec<PartitionId>,
    /// Its rows in a *round*, the time in which the table gets as many batches as it has senders.
    pub weight: f64,
    /// Its rows since the last review.
    pub new_rows: u64,
    /// Its batches ever, up to 255.
    pub batches: u8,
    /// The site where it entered, if only some of the region's partitions have a replica there.
    pub site: Option<Area>,
}

impl Home {
    fn place(
        &self,
        layout: &Layout,
        HomeRequest { seq, rows, entry, .. }: HomeRequest,
    ) -> Option<Placed> {
        let lane_of = |seq: u64| {
            // Steps of the golden ratio deal the batches evenly, whatever the stride of their numbers.
            let turn = u128::from(seq.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            self.lanes.get(((turn * self.lanes.len() as u128) >> 64) as usize).copied()
        };
        let partition = lane_of(seq)?;
        if rows < FEWEST_ROWS_WORTH_A_TURN || self.lanes.iter().all(|&lane| lane == partition) {
            return Some(Placed { partition, is_pooled: false, next: None });
        }
        // A producer comes to a mere worker only by the last reply's hint, so that has chosen the lane.
        let is_hinted = layout.members.get(&entry).is_some_and(|it| !it.roles.gateway);
        let is_here = |lane: &PartitionId| {
            is_hinted && layout.partitions.get(lane).is_some_and(|it| it.replicas.contains(&entry))
        };
        let partition =
            [partition].iter().chain(&self.lanes).copied().find(is_here).unwrap_or(partition);
        Some(Placed { partition, is_pooled: false, next: lane_of(seq.wrapping_add(1)) })
    }

    fn lane_weight(&self) -> f64 {
        self.weight / self.lanes.len() as f64
    }
}

/// The homes of one table's producers. Cheap to clone, as every step of the ledger does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Homes {
    streams: SharedMap<Stream, Home>,
    /// Where each value has streams.
    values: SharedMap<Value, Vec<PartitionId>>,
    /// The weight of the streams in each partition.
    loads: Arc<Loads>,
    period: Period,
    samples: Samples,
    pools: Pools,
    #[serde(skip)]
    areas: Arc<Areas>,
}

impl Homes {
    /// Homes in which these streams keep their places, after a table has had so many batches.
    pub fn of_streams(
        layout: &Arc<Layout>,
        streams: impl Iterator<Item = (Stream, Home)>,
        batches: u64,
    ) -> Self {
        let (streams, period) = (streams.collect(), Period::after(batches));
        let mut homes = Self { streams, period, ..Self::default() };
        homes.follow(layout);
        homes.recount();
        for (stream, home) in &homes.streams {
            let origin = homes.areas.origin_beside(home.lanes[0], None);
            let pool = PoolId::of(origin, Bucket::of(stream.value));
            homes.samples.add_early(origin.region, pool, home.weight as u32);
        }
        homes
    }

    /// Where a batch should go, unless that takes a claim.
    pub fn find(&self, layout: &Arc<Layout>, request: HomeRequest) -> Option<Placed> {
        self.find_stream(
            layout,
            HomeRequest { stream: self.or_main_stream(request.stream), ..request },
        )
    }

    /// The same for exactly the stream that a request names.
    fn find_stream(&self, layout: &Arc<Layout>, request: HomeRequest) -> Option<Placed> {
        let HomeRequest { stream, bucket, entry, .. } = request;
        if let Some(home) = self.streams.get(&stream) {
            return home.place(layout, request);
        } else if !self.may_be_pooled(request) || !self.areas.is_of(layout) {
            return None;
        }
        let origin = self.areas.origin(entry)?;
        Some(Placed {
            partition: self.pools.find(origin, bucket, stream.producer)?,
            is_pooled: true,
            next: None,
        })
    }

    /// Whether the table has pools, and a batch's producer has no home of its own.
    pub fn may_be_pooled(&self, request: HomeRequest) -> bool {
        !self.pools.is_empty() && self.streams_of(request.stream.producer).is_empty()
    }

    fn follow(&mut self, layout: &Arc<Layout>) {
        if !self.areas.is_of(layout) {
            self.areas = Arc::new(Areas::of(layout));
        }
    }

    /// Gives a batch a home, unless it has one or there is no partition.
    pub(super) fn claim(&mut self, layout: &Arc<Layout>, request: HomeRequest) -> Option<Placed> {
        self.follow(layout);
        if let Some(placed) = self.find_stream(layout, request) {
            return Some(placed);
        }
        let (stream, rows) = (request.stream, request.rows.max(1));
        let origin = self.areas.origin(request.entry)?;
        let (pool, streams) = (PoolId::of(origin, request.bucket), self.streams.size());
        if let Some(earlier) = self.streams_of(stream.producer).first().map(|(_, it)| it.lanes[0]) {
            self.settle(self.areas.origin_beside(earlier, origin.site), stream, rows);
        } else if streams < EARLY_STREAMS {
            self.samples.add_early(origin.region, pool, rows);
            self.settle(origin, stream, rows);
        } else if self.samples.add_to_trial(origin.region, pool, rows)
            && streams < MOST_STREAMS_WITH_TRIALS
        {
            self.settle(origin, stream, rows);
        } else {
            self.pools.open(&self.areas, origin, pool, self.samples.conclude(origin.region, pool));
        }
        self.find_stream(layout, request)
    }

    /// Gives a stream a home of its own. `rows` are those of its first batch.
    fn settle(&mut self, origin: Origin, stream: Stream, rows: u32) {
        let weight = f64::from(rows);
        let chosen = self.choose(origin, stream.value, weight).map(|partition| (partition, weight));
        if let Some((partition, weight)) = self.inherit(stream).or(chosen) {
            let site = origin.site;
            self.insert(stream, Home { lanes: vec![partition], weight, site, ..Home::default() });
        }
    }

    fn insert(&mut self, stream: Stream, home: Home) {
        if self.streams.size() >= MOST_STREAMS {
            self.forget_the_lightest();
        }
        self.add(stream.value, home.lanes[0], home.weight);
        self.streams.insert_mut(stream, home);
    }

    /// A producer that seldom changes its value stays put when it does, and so a hot spot can move
    /// from one value to another without moving any producer. The new stream takes over the
    /// partition and the weight of the old.
    fn inherit(&mut self, stream: Stream) -> Option<(PartitionId, f64)> {
        let own = self.streams_of(stream.producer);
        let batches: usize = own.iter().map(|(_, home)| usize::from(home.batches)).sum();
        let &(&old, home) = own.iter().max_by(|(_, a), (_, b)| a.weight.total_cmp(&b.weight))?;
        let &[partition] = &home.lanes[..] else { return None };
        if own.len() > MOST_STREAMS_OF_A_SETTLER || batches < 2 * own.len() {
            return None;
        }
        let weight = std::mem::take(&mut self.streams.get_mut(&old)?.weight);
        self.add(old.value, partition, -weight);
        Some((partition, weight))
    }

    fn choose(&self, origin: Origin, value: Option<Value>, weight: f64) -> Option<PartitionId> {
        let mean = self.areas.mean(&self.loads, origin.region);
        // While streams are few, a partition is ahead of the others by luck alone.
        let luck = (mean * weight).sqrt();
        let most_space = SPACE_FOR_A_WHOLE_VALUE * mean + 2.5 * luck;
        let among = self.nearest_within(origin, most_space);
        let space = match self.places_among(value, among).count() {
            1 => most_space,
            _ => SPACE_FOR_A_SPLIT_VALUE * mean + luck,
        };
        self.loads.emptiest_of(self.places_among(value, among), space - weight, among)
    }

    /// The partitions of an origin's site if the load of any is within `limit`, or else of its region.
    fn nearest_within(&self, origin: Origin, limit: f64) -> &[PartitionId] {
        let near = self.areas.near(origin.site);
        let has_space = near.iter().any(|&partition| self.loads.of(partition) <= limit);
        if has_space { near } else { &self.areas.regions[&origin.region] }
    }

    fn places(&self, value: Option<Value>) -> &[PartitionId] {
        value.and_then(|value| self.values.get(&value)).map_or(&[], Vec::as_slice)
    }

    fn places_among(
        &self,
        value: Option<Value>,
        sorted: &[PartitionId],
    ) -> impl Iterator<Item = &PartitionId> {
        self.places(value).iter().filter(|place| sorted.binary_search(place).is_ok())
    }

    fn add(&mut self, value: Option<Value>, partition: PartitionId, weight: f64) {
        Arc::make_mut(&mut self.loads).add(partition, weight);
        let places = self.places(value);
        if let Some(value) = value.filter(|_| !places.contains(&partition)) {
            self.values.insert_mut(value, [places, &[partition]].concat());
        }
    }

    /// Works out the loads and the values' places afresh, from the streams.
    fn recount(&mut self) {
        (self.loads, self.values) = Default::default();
        for (stream, home) in &self.streams.clone() {
            home.lanes.iter().for_each(|&lane| self.add(stream.value, lane, home.lane_weight()));
        }
    }

    fn forget_the_lightest(&mut self) {
        let mut streams: Vec<_> =
            self.streams.iter().map(|(&it, home)| (it, home.weight)).collect();
        streams.sort_by(|(_, a), (_, b)| a.total_cmp(b));
        for (stream, _) in &streams[..MOST_STREAMS / 4] {
            self.streams.remove_mut(stream);
        }
        self.recount();
    }

    /// Forgets the hashes of all other values, since those would give erased values away. A producer
    /// keeps its partition as a stream without a value, which its next stream [inherits](Self::inherit).
    ///
    /// If the table `has_unlisted` values too, any pool that is in use may be theirs, and stays.
    pub(super) fn keep_only_values<'a>(
        &mut self,
        kept: impl Iterator<Item = &'a ClusterKey>,
        has_unlisted: bool,
    ) {
        let kept = BTreeSet::from_iter(kept.map(value_of));
        let buckets =
            BTreeSet::from_iter(kept.iter().copied().map(Some).chain([None]).map(Bucket::of));
        self.samples.retain(|pool| buckets.contains(&pool.bucket));
        self.pools
            .retain(|pool, is_in_use| buckets.contains(&pool.bucket) || has_unlisted && is_in_use);

        let is_erased = |value: &Value| !kept.contains(value);
        let in_streams = self.streams.keys().filter_map(|stream| stream.value.as_ref());
        if !in_streams.chain(self.values.keys()).any(is_erased) {
            return;
        }
        for (stream, home) in &self.streams.clone() {
            if stream.value.as_ref().is_some_and(is_erased) {
                self.streams.remove_mut(stream);
                if self.streams_of(stream.producer).is_empty() {
                    self.streams.insert_mut(Stream { value: None, ..*stream }, home.clone());
                }
            }
        }
        self.recount();
    }

    /// Counts a batch that has been committed.
    pub(super) fn count_parts(
        &mut self,
        (layout, version): (&Arc<Layout>, &ClusterVersion),
        parts: &Parts,
    ) {
        let largest = parts.iter().max_by_key(|part| part.rows).unwrap_or(&parts.first);
        let (producer, went_to) = (&largest.batch.producer, largest.shard.partition);
        let (keys, all_rows) = (&parts.zone_map().keys, parts.rows());
        if !version.has(Version::V12) {
            return self.count(
                (layout, version),
                (Stream::of(producer, keys), keys),
                went_to,
                all_rows,
            );
        }
        // An editor's rows go to the owners of their keys, so they are no load on its own home.
        let stream = self.stream_of(producer, keys);
        let home = self.streams.get(&stream);
        let is_at_home =
            |part: &&Commit| home.is_some_and(|it| it.lanes.contains(&part.shard.partition));
        let at_home = parts.iter().filter(is_at_home).map(|part| part.rows);
        let rows = at_home.fold(0, u32::saturating_add).max(largest.rows);
        if rows < all_rows && home.is_some_and(|it| it.batches == 0) {
            self.lighten(stream, f64::from(rows));
        }
        self.count((layout, version), (stream, keys), went_to, rows);
    }

    /// Corrects the weight that a stream was given for its first batch.
    fn lighten(&mut self, stream: Stream, weight: f64) {
        let Some(home) = self.streams.get_mut(&stream).filter(|it| weight < it.weight) else {
            return;
        };
        let (lanes, before) = (home.lanes.clone(), home.lane_weight());
        home.weight = weight;
        let change = home.lane_weight() - before;
        lanes.into_iter().for_each(|lane| self.add(stream.value, lane, change));
    }

    /// Counts a batch for its stream or slot, even if a failure sent it elsewhere.
    fn count(
        &mut self,
        (layout, version): (&Arc<Layout>, &ClusterVersion),
        (stream, keys): (Stream, &KeySet),
        went_to: PartitionId,
        rows: u32,
    ) {
        self.follow(layout);
        let rows = rows.max(1);
        if self.streams.size() >= EARLY_STREAMS {
            self.samples.count_commit(self.areas.region_of(went_to), rows);
        }
        if let Some(home) = self.streams.get_mut(&stream) {
            self.period.count_stream(home.new_rows == 0);
            home.new_rows += u64::from(rows);
            home.batches = home.batches.saturating_add(1);
        } else {
            // A commit says neither where its batch entered, nor which of several values most rows have.
            let several = keys.values().filter(|_| stream.value.is_none()).into_iter().flatten();
            let buckets =
                several.map(|key| Some(value_of(key))).chain([stream.value]).map(Bucket::of);
            let areas = self.areas.around(went_to);
            let pools =
                buckets.flat_map(|bucket| areas.clone().map(move |area| PoolId { area, bucket }));
            if !self.pools.count(pools, stream, went_to, rows) {
                return;
            }
            self.period.count_pooled(stream.producer);
        }
        if self.period.is_over(layout.partitions.len()) {
            self.review(version);
        }
    }
}
