//! Keeps the streams of one producer together.
//!
//! A collector that corrects a reading of another district is still the same collector. So a batch
//! with several values belongs to the stream of its main one, a stream that weighs next to nothing has
//! no say in where its producer lives, and the streams that share a partition leave it together.

use tallyfold_model::{KeySet, PartitionId};
use xxhash_rust::xxh3::xxh3_64;

use super::{Home, Homes, Stream, Value, value_of};

/// A producer with more streams than this deals in many values, and has no one place.
pub const MOST_STREAMS_OF_A_SETTLER: usize = 8;
/// A stream with no more than this part of the weight of its producer's heaviest is a side line.
const SIDE_LINE: f64 = 0.125;

fn heaviest<'a>(streams: impl IntoIterator<Item = (&'a Stream, &'a Home)>) -> Option<Stream> {
    streams.into_iter().max_by(|(_, a), (_, b)| a.weight.total_cmp(&b.weight)).map(|(&it, _)| it)
}

impl Homes {
    /// The partition that nearly all of a producer's batches go to, if it has one of its own.
    pub fn of_producer(&self, producer: &str) -> Option<PartitionId> {
        let streams = self.streams_of_settler(xxh3_64(producer.as_bytes()));
        let most = streams.iter().map(|(_, home)| home.weight).fold(0.0, f64::max);
        let in_use = streams.iter().filter(|(_, home)| home.weight > SIDE_LINE * most);
        let mut lanes = in_use.flat_map(|(_, home)| &home.lanes);
        let first = lanes.next()?;
        lanes.all(|lane| lane == first).then_some(*first)
    }

    /// The stream of a batch with these values. Only its sender has seen which of several is the main
    /// one, so it is taken to be the heaviest of the producer's streams that the batch may belong to.
    pub fn stream_of(&self, producer: &str, keys: &KeySet) -> Stream {
        let named = Stream::of(producer, keys);
        if named.value.is_some() {
            return named;
        }
        let listed = keys.values().into_iter().flatten();
        let listed = listed.map(|key| Stream { value: Some(value_of(key)), ..named });
        heaviest(listed.filter_map(|stream| self.streams.get_key_value(&stream)))
            .unwrap_or_else(|| self.or_main_stream(named))
    }

    /// A batch in which no value prevails begins no further stream of a producer that has a place.
    pub(super) fn or_main_stream(&self, stream: Stream) -> Stream {
        if stream.value.is_some() || self.streams.contains_key(&stream) {
            return stream;
        }
        heaviest(self.streams_of_settler(stream.producer)).unwrap_or(stream)
    }

    /// The streams that move with this one, itself among them, the heaviest first.
    pub(super) fn household(&self, stream: Stream) -> Vec<Stream> {
        let lanes = &self.streams[&stream].lanes;
        let mut own = self.streams_of_settler(stream.producer);
        own.retain(|(_, home)| home.lanes == *lanes);
        own.sort_by(|(_, a), (_, b)| b.weight.total_cmp(&a.weight));
        if own.is_empty() { vec![stream] } else { own.into_iter().map(|(&it, _)| it).collect() }
    }

    /// A producer's streams, or enough of them to show that it has too many to have one place.
    pub(super) fn streams_of(&self, producer: u64) -> Vec<(&Stream, &Home)> {
        let all = Stream { producer, value: None }..=Stream { producer, value: Some(Value::MAX) };
        self.streams.range(all).take(MOST_STREAMS_OF_A_SETTLER + 1).collect()
    }

    /// A producer's streams, or none if it has too many.
    fn streams_of_settler(&self, producer: u64) -> Vec<(&Stream, &Home)> {
        Some(self.streams_of(producer))
            .filter(|streams| streams.len() <= MOST_STREAMS_OF_A_SETTLER)
            .unwrap_or_default()
    }
}
