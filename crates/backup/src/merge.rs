//! Puts the batches of a keyed table together again, in the ledger's order.
//!
//! A batch may have rows in every shard, and in both files of a part. Each shard's files are in that
//! order already, so they are merged like sorted runs, with one file of each run open at a time.

use std::{collections::BTreeMap, num::NonZeroUsize};

use arrow::array::RecordBatch;
use bytes::Bytes;
use tallyfold_ingest::{Original, Placed, positions};
use tallyfold_model::{self as model, BatchId, Error, Result, TableSpec};

use crate::{BatchRecord, Part, PartFile, PartReader, Position};

/// The batches of some parts of one table, each with all of the table's columns.
pub struct MergedBatches<Read> {
    table: TableSpec,
    read: Read,
    /// Each run, under the position of its next piece and its own number.
    runs: BTreeMap<(Position, usize), (Piece, Run)>,
}

/// The files of one shard that have either the rows that count or the superseded ones.
struct Run {
    partition: model::PartitionId,
    open: Option<PartReader>,
    later: std::vec::IntoIter<PartFile>,
}

/// What one file has of a batch.
pub(crate) struct Piece {
    record: BatchRecord,
    position: Position,
    part: model::Part,
    rows: RecordBatch,
}

impl<Read: FnMut(PartFile) -> Result<Bytes>> MergedBatches<Read> {
    /// `read` gives the contents of a file, which must have passed their checksum.
    pub fn new<'a>(
        table: TableSpec,
        parts: impl Iterator<Item = &'a Part>,
        read: Read,
    ) -> Result<Self> {
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for file in parts.flat_map(Part::files) {
            runs.entry((file.name.partition, file.is_superseded)).or_default().push(file);
        }
        let mut merged = Self { table, read, runs: BTreeMap::new() };
        for (number, ((partition, _), mut files)) in runs.into_iter().enumerate() {
            files.sort_by_key(|file| file.name);
            merged.advance(number, Run { partition, open: None, later: files.into_iter() })?;
        }
        Ok(merged)
    }

    /// The snapshot of the batch that comes next, and the partition of its first piece.
    pub fn next_place(&self) -> Option<(model::Snapshot, model::PartitionId)> {
        self.runs.values().next().map(|(piece, run)| (piece.position.snapshot, run.partition))
    }

    /// Puts a run in its place by its next piece, if it has one.
    fn advance(&mut self, number: usize, mut run: Run) -> Result<()> {
        loop {
            if let Some((record, rows)) = run.open.as_mut().and_then(Iterator::next).transpose()? {
                let piece = Piece::new(record, rows)?;
                self.runs.insert((piece.position, number), (piece, run));
                return Ok(());
            }
            let Some(file) = run.later.next() else { return Ok(()) };
            run.open = Some(PartReader::new((self.read)(file)?)?);
        }
    }

    fn next_batch(&mut self) -> Result<Option<(BatchRecord, RecordBatch)>> {
        let mut pieces = Vec::<Piece>::new();
        while let Some(next) = self.runs.first_entry()
            && pieces.first().is_none_or(|first| first.is_of_same_batch(&next.get().0))
        {
            let ((_, number), (piece, run)) = next.remove_entry();
            pieces.push(piece);
            self.advance(number, run)?;
        }
        (!pieces.is_empty()).then(|| assemble(&self.table, &pieces)).transpose()
    }
}

/// The batch of some pieces, with all of its table's columns.
pub(crate) fn assemble(table: &TableSpec, pieces: &[Piece]) -> Result<(BatchRecord, RecordBatch)> {
    let Some(Piece { record, position, part, .. }) = pieces.first() else {
        return Err(Error::met_a_bug());
    };
    let originals = pieces.iter().filter_map(|piece| piece.record.original);
    let last_time = originals.clone().filter_map(|original| original.last_time).max();
    let original = originals.max_by_key(Original::is_removed);

    let placed = pieces.iter().map(|Piece { part, rows, .. }| {
        let positions = positions::of(part, rows.num_rows())?;
        Ok(Placed { rows: table.padded(rows)?, positions })
    });
    let placed = placed.collect::<Result<Vec<_>>>()?;
    let mut all = Vec::from_iter(placed.iter().flat_map(|it| &it.positions).copied());
    all.sort();
    // The parts of an epoch whose manifest was made again each take themselves for the whole.
    let is_partial = (all.len() < part.batch_rows as usize || original.is_some())
        && all.is_sorted_by(|a, b| a < b);
    let part = model::Part { positions: positions::encode(&all), ..part.clone() };
    let removed_rows = pieces.iter().filter_map(|it| it.record.removed_rows).map(usize::from);
    let record = BatchRecord {
        batch: record.batch.clone(),
        rows: all.len(),
        original: original.map(|original| Original { last_time, ..original }),
        within: is_partial.then_some((*position, part)),
        removed_rows: NonZeroUsize::new(removed_rows.sum()),
        has_all_rows: false,
        unfill: None,
    };
    Ok((record, Placed::merged(&table.arrow_schema(), placed)?))
}

/// What the pieces of one batch have in common. A part that was saved again after a give-up has a later snapshot,
/// and keeps that place.
pub(crate) fn identity(position: Position, batch: &BatchId) -> (model::Snapshot, &BatchId) {
    (position.snapshot, batch)
}

/// Where a keyed table's file says that a piece stood.
pub(crate) fn place_of(record: &BatchRecord) -> Result<&(Position, model::Part)> {
    record.within.as_ref().ok_or_else(|| Error::corrupt("a file of a keyed table has no order"))
}

impl Piece {
    pub(crate) fn new(record: BatchRecord, rows: RecordBatch) -> Result<Self> {
        let (position, part) = place_of(&record)?.clone();
        Ok(Self { record, position, part, rows })
    }

    fn is_of_same_batch(&self, other: &Self) -> bool {
        identity(self.position, &self.record.batch) == identity(other.position, &other.record.batch)
    }
}

impl<Read: FnMut(PartFile) -> Result<Bytes>> Iterator for MergedBatches<Read> {
    type Item = Result<(BatchRecord, RecordBatch)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_batch().transpose()
    }
}
