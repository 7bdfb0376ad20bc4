//! Which partition each producer of a table writes to. Only ever a hint: no answer rests on it.
//!
//! Three wishes pull against each other. The rows of one `cluster_by` value should lie in one
//! partition, where its groups can be finished. A producer should never move, or whatever it reports
//! on is in two places. And no partition should get much more than the mean.
//!
//! A producer's batches with one value are a *stream*. At its first batch a stream *claims* a home:
//! a partition that has its value and space, or failing that the emptiest. The ledger decides, so
//! all gateways agree however many first batches arrive at once. Afterwards a gateway reads the home
//! in its own replica. Only the [`review`] moves a stream, and only to mend a clear imbalance.

mod review;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rpds::RedBlackTreeMapSync as SharedMap;
use serde::{Deserialize, Serialize};
use tallyfold_model::{ClusterKey, KeySet, Layout, PartitionId, ZoneMap};
use xxhash_rust::xxh3::xxh3_64;

use crate::storage::encode;

/// Beyond this many streams in a table, the lightest are forgotten. They claim again if they return.
const MOST_STREAMS: usize = 1 << 16;
/// How full a partition may get, in means, before a value that it holds takes one more. Splitting a
/// whole value costs every query far more than widening one that is split already.
const SPACE_FOR_A_WHOLE_VALUE: f64 = 1.25;
const SPACE_FOR_A_SPLIT_VALUE: f64 = 1.1;
/// A producer with more streams than this deals in many values, and has no one place.
const MOST_STREAMS_OF_A_SETTLER: usize = 8;

/// A producer's batches with one `cluster_by` value. A clash of hashes only makes two share a home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stream {
    #[serde(with = "postcard::fixint::le")]
    producer: u64,
    /// None if the table has no `cluster_by`, or the batch has several values.
    value: Option<Value>,
}

type Value = u32;

fn value_of(key: &ClusterKey) -> Value {
    xxh3_64(&encode(&std::slice::from_ref(key))) as Value
}

impl Stream {
    pub fn of(producer: &str, zone_map: &ZoneMap) -> Self {
        let value = match &zone_map.keys {
            KeySet::Only(keys) if keys.len() == 1 => keys.first().map(value_of),
            _ => None,
        };
        Self { producer: xxh3_64(producer.as_bytes()), value }
    }
}

/// The partitions that a stream's batches go to in turn: one, unless it is too heavy for one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Home {
    lanes: Vec<PartitionId>,
    /// Its rows in a *round*, the time in which the table gets as many batches as it has streams.
    weight: f64,
    /// Its rows since the last review.
    new_rows: u64,
    /// Its batches ever, up to 255.
    batches: u8,
}

impl Home {
    fn lane_weight(&self) -> f64 {
        self.weight / self.lanes.len() as f64
    }
}

/// The homes of one table's streams. Cheap to clone, as every step of the ledger does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Homes {
    streams: SharedMap<Stream, Home>,
    /// Where each value has streams.
    values: SharedMap<Value, Vec<PartitionId>>,
    /// The weight of the streams in each partition.
    loads: Arc<BTreeMap<PartitionId, f64>>,
    period: review::Period,
}

impl Homes {
    /// Where a batch of the stream should go, if the stream has a home.
    pub fn find(&self, stream: Stream, seq: u64) -> Option<PartitionId> {
        let lanes = &self.streams.get(&stream)?.lanes;
        // Steps of the golden ratio deal the batches evenly, whatever the stride of their numbers.
        let turn = u128::from(seq.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        lanes.get(((turn * lanes.len() as u128) >> 64) as usize).copied()
    }

    /// The partition that all of a producer's batches go to, if there is just one.
    pub fn of_producer(&self, producer: &str) -> Option<PartitionId> {
        let streams = self.streams_of(xxh3_64(producer.as_bytes()));
        if streams.len() > MOST_STREAMS_OF_A_SETTLER {
            return None;
        }
        let in_use = streams.iter().filter(|(_, home)| home.weight > 0.0);
        let mut lanes = in_use.flat_map(|(_, home)| &home.lanes);
        let first = lanes.next()?;
        lanes.all(|lane| lane == first).then_some(*first)
    }

    /// A producer's streams, or enough of them to show that it has too many to have one place.
    fn streams_of(&self, producer: u64) -> Vec<(&Stream, &Home)> {
        let all = Stream { producer, value: None }..=Stream { producer, value: Some(Value::MAX) };
        self.streams.range(all).take(MOST_STREAMS_OF_A_SETTLER + 1).collect()
    }

    /// Gives a stream a home, unless it has one. `rows` are those of its first batch.
    pub(super) fn claim(&mut self, layout: &Layout, stream: Stream, rows: u32) {
        if self.streams.contains_key(&stream) {
            return;
        }
        if self.streams.size() >= MOST_STREAMS {
            self.forget_the_lightest(layout);
        }
        if self.loads.len() != layout.partitions.len() {
            self.recount(layout);
        }
        let weight = f64::from(rows.max(1));
        let chosen = self.choose(stream.value, weight).map(|partition| (partition, weight));
        if let Some((partition, weight)) = self.inherit(stream).or(chosen) {
            self.add(stream.value, partition, weight);
            let home = Home { lanes: vec![partition], weight, ..Home::default() };
            self.streams.insert_mut(stream, home);
        }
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

    fn choose(&self, value: Option<Value>, weight: f64) -> Option<PartitionId> {
        let mean = self.mean();
        let is_whole = self.places(value).len() == 1;
        // While streams are few, a partition is ahead of the others by luck alone.
        let luck = (mean * weight).sqrt();
        let space = match is_whole {
            true => SPACE_FOR_A_WHOLE_VALUE * mean + 2.5 * luck,
            false => SPACE_FOR_A_SPLIT_VALUE * mean + luck,
        };
        self.fit(value, space - weight)
    }

    /// The emptiest of a value's partitions if its load is within `limit`, or else of all.
    fn fit(&self, value: Option<Value>, limit: f64) -> Option<PartitionId> {
        let own = self.emptiest(self.places(value).iter());
        own.filter(|partition| self.loads[partition] <= limit)
            .or_else(|| self.emptiest(self.loads.keys()))
    }

    fn emptiest<'a>(&self, among: impl Iterator<Item = &'a PartitionId>) -> Option<PartitionId> {
        among.min_by(|a, b| self.loads[a].total_cmp(&self.loads[b])).copied()
    }

    fn places(&self, value: Option<Value>) -> &[PartitionId] {
        value.and_then(|value| self.values.get(&value)).map_or(&[], Vec::as_slice)
    }

    fn mean(&self) -> f64 {
        self.loads.values().sum::<f64>() / self.loads.len() as f64
    }

    fn add(&mut self, value: Option<Value>, partition: PartitionId, weight: f64) {
        *Arc::make_mut(&mut self.loads).entry(partition).or_default() += weight;
        let places = self.places(value);
        if let Some(value) = value.filter(|_| !places.contains(&partition)) {
            self.values.insert_mut(value, [places, &[partition]].concat());
        }
    }

    /// Works out the loads and the values' places afresh, from the streams.
    fn recount(&mut self, layout: &Layout) {
        self.loads = Arc::new(layout.partitions.keys().map(|&id| (id, 0.0)).collect());
        self.values = SharedMap::default();
        for (stream, home) in &self.streams.clone() {
            home.lanes.iter().for_each(|&lane| self.add(stream.value, lane, home.lane_weight()));
        }
    }

    fn forget_the_lightest(&mut self, layout: &Layout) {
        let mut streams: Vec<_> =
            self.streams.iter().map(|(&it, home)| (it, home.weight)).collect();
        streams.sort_by(|(_, a), (_, b)| a.total_cmp(b));
        for (stream, _) in &streams[..MOST_STREAMS / 4] {
            self.streams.remove_mut(stream);
        }
        self.recount(layout);
    }

    /// Forgets the hashes of all other values, since those would give erased values away. A producer
    /// keeps its partition as a stream without a value, which its next stream [inherits](Self::inherit).
    pub(super) fn keep_only_values<'a>(
        &mut self,
        layout: &Layout,
        kept: impl Iterator<Item = &'a ClusterKey>,
    ) {
        let kept = BTreeSet::from_iter(kept.map(value_of));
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
        self.recount(layout);
    }

    /// Counts a committed batch for its stream, even if a failure sent it elsewhere.
    pub(super) fn count(&mut self, layout: &Layout, stream: Stream, rows: u32) {
        let Some(home) = self.streams.get_mut(&stream) else { return };
        self.period.count(home);
        home.new_rows += u64::from(rows.max(1));
        home.batches = home.batches.saturating_add(1);
        if self.period.is_over(layout.partitions.len()) {
            self.review(layout);
        }
    }
}
