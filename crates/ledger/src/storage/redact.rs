//! Redacts the `cluster_by` values in the records that format 3 has written, as erasure demands.
//!
//! It is the one change that a record ever sees. No rule reads a record's keys, and an epoch's digest
//! is now taken over redacted ones, so replicas need not make it in step. The records of an epoch that
//! is already closed must keep their digest, and go when it is sealed. Tombstones are sealed no more, so the
//! manifests of their closed epochs are made beforehand, and kept for the holders as a resealed one is.

use bytes::Bytes;
use tallyfold_model::{Result, Shard, Span};

use super::{View, Writes, encode, keys, records};
use crate::rules::{Record, Resealing};

/// The value of [`keys::REDACTED`]. An empty one was written though closed tombstones had been passed over.
const WHOLLY: &[u8] = &[1];

impl View {
    /// Whether some erasure waits for [`Self::redact_records`], unless that has been done.
    pub(super) fn must_redact_records(&self) -> bool {
        let state = &self.head.state;
        state.removals.keys().any(|&table| state.erases_keys(table))
    }

    /// Says whether the index is rid of plain values. The view must be a checkpoint, so that no replay
    /// writes them again.
    pub(super) fn redact_records(&self) -> Result<bool> {
        if self.index.get(keys::REDACTED)?.as_deref() == Some(WHOLLY) {
            return Ok(true);
        }
        let state = &self.head.state;
        let mut awaits_seal = false;
        for (&table, statuses) in state.shards.iter().filter(|it| state.erases_keys(*it.0)) {
            for shard in statuses.keys().map(|&partition| Shard { table, partition }) {
                let closed = state.seals(shard).closed;
                let is_of_tombstones = table.is_of_tombstones();
                let mut writes =
                    if is_of_tombstones { self.unsealed_manifests(shard)? } else { Writes::new() };
                for record in self.records(shard, Span::through(self.head.snapshot())) {
                    let record = record?;
                    if !record.entry.zone_map.keys.has_plain() {
                        continue;
                    }
                    if record.entry.snapshot <= closed && !is_of_tombstones {
                        awaits_seal = true;
                        continue;
                    }
                    let [_, key] = records::keys_of(shard, &record);
                    let record = Record { entry: record.entry.redacted(), ..record };
                    writes.insert(key, Some(encode(&record).into()));
                }
                self.index.write(writes)?;
            }
        }
        if !awaits_seal {
            self.index.purge()?;
            self.index.write([(Bytes::from_static(keys::REDACTED), Some(WHOLLY.into()))].into())?;
        }
        Ok(!awaits_seal)
    }

    /// What keeps the manifests of the epochs that are closed and not sealed. One that its records no
    /// longer make was kept by the write that redacted them.
    fn unsealed_manifests(&self, shard: Shard) -> Result<Writes> {
        let mut writes = Writes::new();
        for epoch in self.pending_epochs(shard)? {
            if let Some(manifest) = self.manifest(shard, &epoch)? {
                let kept = encode(&Resealing { shard, epoch, manifest });
                writes.insert(keys::resealing(shard, epoch.span.through), Some(kept.into()));
            }
        }
        Ok(writes)
    }
}
