//! How much each partition gets.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfold_model::PartitionId;

/// A partition that is not listed gets nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Loads(BTreeMap<PartitionId, f64>);

impl Loads {
    pub fn of(&self, partition: PartitionId) -> f64 {
        self.0.get(&partition).copied().unwrap_or(0.0)
    }

    pub fn add(&mut self, partition: PartitionId, load: f64) {
        *self.0.entry(partition).or_default() += load;
    }

    pub fn total(&self) -> f64 {
        self.0.values().sum()
    }

    pub fn sum(&self, among: &[PartitionId]) -> f64 {
        among.iter().map(|&partition| self.of(partition)).sum()
    }

    pub fn mean(&self, among: &[PartitionId]) -> f64 {
        self.sum(among) / among.len() as f64
    }

    pub fn emptiest<'a>(
        &self,
        among: impl IntoIterator<Item = &'a PartitionId>,
    ) -> Option<PartitionId> {
        let loads = among.into_iter().map(|&partition| (partition, self.of(partition)));
        loads.min_by(|(_, a), (_, b)| a.total_cmp(b)).map(|(partition, _)| partition)
    }

    /// The emptiest of the `preferred` partitions if its load is within `limit`, or else of `all`.
    pub fn emptiest_of<'a>(
        &self,
        preferred: impl IntoIterator<Item = &'a PartitionId>,
        limit: f64,
        all: &[PartitionId],
    ) -> Option<PartitionId> {
        self.emptiest(preferred).filter(|&it| self.of(it) <= limit).or_else(|| self.emptiest(all))
    }
}
