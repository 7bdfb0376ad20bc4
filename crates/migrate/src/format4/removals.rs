//! Deletions, which concerned every partition.

use std::sync::Arc;

use serde::Deserialize;
use tallyfold_model::{self as model, Snapshot, ZoneMap};

#[derive(Clone, Deserialize)]
pub struct Predicate {
    pub fragment: Vec<u8>,
    zone_map: ZoneMap,
}

#[derive(Clone, Deserialize)]
pub struct Deletion {
    pub snapshot: Snapshot,
    pub through: Snapshot,
    pub predicate: Option<Predicate>,
}

#[derive(Clone, Deserialize)]
pub struct Removals {
    pub version: Snapshot,
    pub deletions: Vec<Deletion>,
    pub truncated: Snapshot,
    pub tombstones_after: Option<Snapshot>,
    pub scheduled: Option<(Snapshot, i64)>,
    pub erasing: Snapshot,
    pub erasing_since: Snapshot,
    pub erased: Snapshot,
    pub forgotten_at: Option<Snapshot>,
    pub log_erasing: Option<Snapshot>,
    pub lingering_after: Option<Snapshot>,
}

impl From<Predicate> for model::Predicate {
    fn from(Predicate { fragment, zone_map }: Predicate) -> Self {
        Self::new(fragment, zone_map)
    }
}

impl From<Deletion> for model::Deletion {
    fn from(Deletion { snapshot, through, predicate }: Deletion) -> Self {
        Self { snapshot, through, predicate: predicate.map(Into::into) }
    }
}

impl From<Removals> for model::Removals {
    fn from(old: Removals) -> Self {
        Self {
            version: old.version,
            common_version: old.version,
            deletions: old.deletions.into_iter().map(|it| Arc::new(it.into())).collect(),
            truncated: old.truncated,
            tombstones_after: old.tombstones_after,
            scheduled: old.scheduled,
            erasing: old.erasing,
            erasing_since: old.erasing_since,
            held_back: Default::default(),
            erased: old.erased,
            forgotten_at: old.forgotten_at,
            log_erasing: old.log_erasing,
            lingering_after: old.lingering_after,
        }
    }
}
