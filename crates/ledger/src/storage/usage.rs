//! What a replica's index holds, by kind, for planning the disks of gateways and voters.

use std::collections::BTreeMap;

use serde::Serialize;
use tallyfold_model::{Result, Shard, Snapshot};

use super::{View, encoded_bytes, keys};

/// The sizes are those of live keys and values, before compression.
#[derive(Debug, Default, Serialize)]
pub struct Usage {
    /// For each kind of record, and for the `state` that is kept in memory.
    pub bytes: BTreeMap<&'static str, u64>,
    /// How many batches are in epochs that have a timeline.
    pub detailed_batches: u64,
    /// How many are in epochs that have only an outline.
    pub outlined_batches: u64,
}

impl View {
    /// Reads the whole index.
    pub fn usage(&self) -> Result<Usage> {
        let (state, mut usage) = (&self.head.state, Usage::default());
        usage.bytes.insert("state", encoded_bytes(state) as u64);
        for pair in self.index.all() {
            let (key, value) = pair?;
            *usage.bytes.entry(keys::kind_of(&key)).or_default() +=
                (key.len() + value.len()) as u64;
        }
        for (&table, statuses) in &state.shards.0 {
            for shard in statuses.keys().map(|&partition| Shard { table, partition }) {
                for epoch in self.all_epochs(shard, Snapshot::EMPTY) {
                    let epoch = epoch?;
                    match self.index.get(&keys::outline(shard, epoch.span.through))? {
                        Some(_) => usage.outlined_batches += epoch.batches,
                        None => usage.detailed_batches += epoch.batches,
                    }
                }
            }
        }
        Ok(usage)
    }
}
