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

impl Loss {
    /// The partition of a loss that came with a backup.
    const BEFORE_RESTORE: PartitionId = PartitionId(u32::MAX);
    /// The partition of one that stood for entries which the ledger had forgotten.
    const FORGOTTEN: PartitionId = PartitionId(u32::MAX - 1);
}

impl From<Loss> for model::Loss {
    fn from(old: Loss) -> Self {
        let Loss { partition, snapshot, spans, singles, ttl_buckets, removed, .. } = old;
        let zone_map = model::ZoneMap::from(old.zone_map);
        match partition {
            Loss::FORGOTTEN => Self::Forgotten { snapshot },
            Loss::BEFORE_RESTORE if ttl_buckets.is_empty() => {
                Self::Inherited { snapshot, rows: None }
            }
            Loss::BEFORE_RESTORE => {
                // An odd key was a TTL bucket's end, and an even one its beginning.
                let times = zone_map.times;
                let amounts = ttl_buckets.into_iter().map(|(key, amount)| match key.0 & 1 {
                    1 => (key, amount),
                    _ => (key.end_of_widest_bucket(times), amount),
                });
                Self::Inherited {
                    snapshot,
                    rows: Some(model::InheritedLoss::new(amounts, zone_map)),
                }
            }
            _ if ttl_buckets.is_empty() && spans.is_empty() && singles.is_empty() => {
                Self::Correction { snapshot, partition, readmitted: Vec::new() }
            }
            _ => Self::Batches(Arc::new(model::LostBatches {
                partition,
                snapshot,
                spans,
                singles,
                ttl_buckets,
                zone_map,
                removed,
                manifested: Vec::new(),
                unproven_columns: 0,
            })),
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
