//! Conceals the `cluster_by` values in the records that format 3 has written, as erasure demands.
//!
//! It is the one change that a record ever sees. No rule reads a record's keys, and an epoch's digest
//! is now taken over concealed ones, so replicas need not make it in step. The records of an epoch that
//! is already closed must keep their digest, and go when it is sealed.

use bytes::Bytes;
use tallyfold_model::{Result, Shard, Span};

use super::{View, Writes, encode, keys, records};
use crate::rules::Record;

impl View {
    /// Whether some erasure waits for [`Self::conceal_records`], unless that has been done.
    pub(super) fn must_conceal_records(&self) -> bool {
        let state = &self.head.state;
        state.removals.keys().any(|&table| state.erases_keys(table))
    }

    /// Says whether the index is rid of plain values. The view must be a checkpoint, so that no replay
    /// writes them again.
    pub(super) fn conceal_records(&self) -> Result<bool> {
        if self.index.get(keys::CONCEALED)?.is_some() {
            return Ok(true);
        }
        let state = &self.head.state;
        let mut awaits_seal = false;
        for (&table, statuses) in state.shards.iter().filter(|it| state.erases_keys(*it.0)) {
            for shard in statuses.keys().map(|&partition| Shard { table, partition }) {
                let closed = state.seals(shard).closed;
                let mut writes = Writes::new();
                for record in self.records(shard, Span::through(self.head.snapshot())) {
                    let record = record?;
                    if !record.entry.extent.keys.has_plain() {
                        continue;
                    }
                    if record.entry.snapshot <= closed {
                        // Tombstones are sealed no more.
                        awaits_seal |= !table.is_of_tombstones();
                        continue;
                    }
                    let [_, key] = records::keys_of(shard, &record);
                    let record = Record { entry: record.entry.concealed(), ..record };
                    writes.insert(key, Some(encode(&record).into()));
                }
                self.index.write(writes)?;
            }
        }
        if !awaits_seal {
            self.index.purge()?;
            self.index.write([(Bytes::from_static(keys::CONCEALED), Some(Bytes::new()))].into())?;
        }
        Ok(!awaits_seal)
    }
}
