//! Encodes the rows of some batches as the files of one part.

use std::num::NonZeroUsize;

use arrow::array::RecordBatch;
use bytes::Bytes;
use tallyfold_ingest::{Placed, positions};
use tallyfold_model::{self as model, Result};

use super::{ListedBatch, Remains, WritePart, rows::Rows};
use crate::{
    BatchRecord, Part, PartName, Position,
    batch::bytes_of,
    part_file::{MOST_TEXT_BYTES, PartWriter},
    unfill::MOST_FILLED_BYTES,
};

/// The files of a part while they are made.
pub(super) struct Files {
    pub counting: PartWriter,
    pub superseded: PartWriter,
    /// One for each batch so far.
    pub remains: Vec<Remains>,
}

impl Files {
    fn text_bytes(&self) -> usize {
        self.counting.text_bytes + self.superseded.text_bytes
    }

    pub fn are_full(&self, task: &WritePart) -> bool {
        let bytes = self.counting.heap_bytes() + self.superseded.heap_bytes();
        let are_large = task.most_bytes <= bytes || MOST_TEXT_BYTES <= self.text_bytes();
        self.remains.len() == task.batches.len() || !self.remains.is_empty() && are_large
    }

    /// Adds the next batch.
    pub fn add(&mut self, task: &WritePart, rows: &Rows) -> Result<()> {
        let ListedBatch { entry, original } = &task.batches[self.remains.len()];
        let (writers, mut bytes) = ([&mut self.counting, &mut self.superseded], 0);
        let write = |nth: usize, slice: &RecordBatch| {
            bytes += bytes_of(slice);
            writers[nth].write(slice)
        };
        self.remains.push(task.remains(self.remains.len(), rows, write)?);
        // A restore puts the parts of a batch together again, so the size of the whole counts.
        let batch_rows = entry.part.as_ref().map_or(rows.count(), |it| it.batch_rows as usize);
        let is_large = bytes.saturating_mul(batch_rows) > MOST_FILLED_BYTES * rows.count();
        let unfill = if is_large { rows.unfill()? } else { None };
        // A batch outlasts its rows if a statement has rewritten them, or a restore has kept its identity.
        let ends_with_its_rows = entry.zone_map.times.map(|it| it.last) == task.last_time(rows);
        let has_all_rows = !original.is_removed() && rows.count() == entry.rows as usize;
        let is_intact = has_all_rows
            && !rows.are_blanked
            && ends_with_its_rows
            && (task.table.is_keyed() || !entry.digest.is_of_remains());
        let record = |Placed { rows, positions }: &Placed, removed_rows| {
            let part = || model::Part {
                batch_digest: entry.batch_digest(),
                batch_rows: entry.part.as_ref().map_or(entry.rows, |part| part.batch_rows),
                positions: positions::encode(positions),
            };
            BatchRecord {
                batch: entry.batch.clone(),
                rows: rows.num_rows(),
                original: (!is_intact).then_some(*original),
                within: task.table.is_keyed().then(|| (Position::of(entry), part())),
                removed_rows,
                unfill: unfill.clone(),
                has_all_rows: has_all_rows && !is_intact && !task.table.is_keyed(),
            }
        };
        if let Some(superseded) = rows.superseded.as_ref().filter(|it| !it.positions.is_empty()) {
            self.superseded.end_batch(record(superseded, None));
        }
        let removed_rows = NonZeroUsize::new((entry.rows as usize).saturating_sub(rows.count()));
        let removed_rows = removed_rows.filter(|_| task.table.is_keyed());
        self.counting.end_batch(record(&rows.counting, removed_rows));
        Ok(())
    }

    /// The part, and the contents of each of its files.
    pub fn finish(self, task: &WritePart) -> Result<(Part, Vec<Bytes>)> {
        let finish = |file: PartWriter, superseded| {
            let (rows, bytes) = (file.rows(), file.finish(task.request.generation, superseded)?);
            let name = PartName {
                partition: task.request.shard.partition,
                through: Position::of(&task.batches[self.remains.len() - 1].entry),
                has_all_versions: task.request.has_all_versions,
                rows,
                fingerprint: task.fingerprint(&self.remains),
                checksum: PartName::checksum_of(&bytes),
            };
            Result::<_>::Ok(((name, bytes.len() as u64), bytes))
        };
        let has_superseded = self.superseded.rows() > 0;
        let other = has_superseded.then(|| finish(self.superseded, None)).transpose()?;
        let (superseded, other) = other.unzip();
        let ((file, bytes), own) = finish(self.counting, superseded)?;
        Ok((
            Part { file, bytes, superseded, times: None },
            [own].into_iter().chain(other).collect(),
        ))
    }
}
