//! What the rules for homes are told of a batch, and what they answer.

use serde::{Deserialize, Serialize};
use tallyfold_model::{BatchId, ClusterKey, KeySet, NodeId, PartitionId};
use xxhash_rust::xxh3::xxh3_64;

use super::pools::Bucket;
use crate::storage::encode;

/// The hash of a `cluster_by` value.
pub type Value = u32;

pub fn value_of(key: &ClusterKey) -> Value {
    xxh3_64(&encode(&std::slice::from_ref(key))) as Value
}

/// A producer's batches with one main `cluster_by` value. A clash of hashes only makes two share a home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stream {
    #[serde(with = "postcard::fixint::le")]
    pub(super) producer: u64,
    /// None if the table has no `cluster_by`, or no value prevails in the batch.
    pub(super) value: Option<Value>,
}

impl Stream {
    pub fn of(producer: &str, keys: &KeySet) -> Self {
        let only = keys.values().filter(|keys| keys.len() == 1).and_then(|keys| keys.first());
        Self { producer: xxh3_64(producer.as_bytes()), value: only.map(value_of) }
    }
}

/// Asks where a batch should go.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HomeRequest {
    pub(super) stream: Stream,
    pub(super) bucket: Bucket,
    pub(super) seq: u64,
    pub(super) rows: u32,
    pub(super) entry: NodeId,
}

impl HomeRequest {
    /// For a batch with these `cluster_by` values, which a client has sent to the node `entry`.
    pub fn new(batch: &BatchId, keys: &KeySet, rows: u32, entry: NodeId) -> Self {
        Self::of_stream(Stream::of(&batch.producer, keys), batch.seq, rows, entry)
    }

    /// The same, given the batch's stream.
    pub fn of_stream(stream: Stream, seq: u64, rows: u32, entry: NodeId) -> Self {
        Self { stream, bucket: Bucket::of(stream.value), seq, rows, entry }
    }

    /// Says that most of its rows have this value, so that a few others do not change its home.
    pub fn mostly(self, key: &ClusterKey) -> Self {
        let stream = Stream { value: Some(value_of(key)), ..self.stream };
        Self::of_stream(stream, self.seq, self.rows, self.entry)
    }
}

/// The answer to a [`HomeRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    /// Where the batch should go.
    pub partition: PartitionId,
    /// Whether the ledger has no record of the producer, and so cannot tell its home by its name.
    pub is_pooled: bool,
    /// If the producer's batches are large and go to several partitions in turn, where the next should.
    pub next: Option<PartitionId>,
}
