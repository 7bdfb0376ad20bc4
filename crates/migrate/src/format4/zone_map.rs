//! Zone maps, which could have hashes in the place of `cluster_by` values, and the types that hold one.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_ledger::rules::{self, Ages};
use tallyfold_model::{
    self as model, Amount, Attempt, PartitionId, RetentionWatermark, Snapshot, Span, TimeSpan,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneMap {
    pub times: Option<TimeSpan>,
    pub keys: KeySet,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeySet {
    Only(BTreeSet<ClusterKey>),
    Any,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClusterKey {
    Null,
    Number(i128),
    Text(String),
    /// Any value with this hash.
    Redacted([u8; 4]),
}

impl From<ZoneMap> for model::ZoneMap {
    fn from(ZoneMap { times, keys }: ZoneMap) -> Self {
        let KeySet::Only(keys) = keys else { return Self { times, keys: model::KeySet::Any } };
        let values = keys.into_iter().map(|key| match key {
            ClusterKey::Null => Some(model::ClusterKey::Null),
            ClusterKey::Number(number) => Some(model::ClusterKey::Number(number)),
            ClusterKey::Text(text) => Some(model::ClusterKey::Text(text)),
            ClusterKey::Redacted(_) => None,
        });
        Self {
            times,
            keys: Option::from_iter(values).map_or(model::KeySet::Any, model::KeySet::Only),
        }
    }
}

#[derive(Clone, Deserialize)]
pub struct ShardStatus {
    partition: PartitionId,
    changed: Snapshot,
    batches: u64,
    rows: u64,
    zone_map: ZoneMap,
    ages: Arc<Ages>,
}

impl ShardStatus {
    pub fn without_keys(mut self) -> Self {
        self.zone_map.keys = KeySet::Any;
        self
    }
}

impl From<ShardStatus> for rules::ShardStatus {
    fn from(
        ShardStatus { partition, changed, batches, rows, zone_map, ages }: ShardStatus,
    ) -> Self {
        let mut status = Self::default();
        (status.partition, status.changed) = (partition, changed);
        (status.batches, status.rows, status.ages) = (batches, rows, ages);
        status.zone_map = Arc::new(zone_map.into());
        status.key_spans.add(Span::through(changed), &status.zone_map.keys);
        status
    }
}

#[derive(Deserialize)]
pub struct Loss {
    pub partition: PartitionId,
    snapshot: Snapshot,
    spans: Vec<Span>,
    singles: BTreeMap<(Snapshot, Attempt), (u32, RetentionWatermark)>,
    ttl_buckets: BTreeMap<RetentionWatermark, Amount>,
    zone_map: ZoneMap,
    removed: BTreeMap<RetentionWatermark, Amount>,
    pub tombstone_spans: Vec<Span>,
}

impl From<Loss> for model::Loss {
    fn from(old: Loss) -> Self {
        Self {
            partition: old.partition,
            snapshot: old.snapshot,
            spans: old.spans,
            singles: old.singles,
            ttl_buckets: old.ttl_buckets,
            zone_map: old.zone_map.into(),
            removed: old.removed,
            tombstone_spans: old.tombstone_spans,
        }
    }
}

impl KeySet {
    /// The same with a hash in the place of each value.
    pub fn redacted(self) -> Self {
        let Self::Only(keys) = self else { return self };
        let hash = |value: &[u8]| {
            ClusterKey::Redacted(
                ((xxhash_rust::xxh3::xxh3_64(value) >> u32::BITS) as u32).to_le_bytes(),
            )
        };
        let redact = |key| match key {
            ClusterKey::Number(number) => hash(&number.to_le_bytes()),
            ClusterKey::Text(text) => hash(text.as_bytes()),
            ClusterKey::Null | ClusterKey::Redacted(_) => key,
        };
        Self::Only(keys.into_iter().map(redact).collect())
    }
}
