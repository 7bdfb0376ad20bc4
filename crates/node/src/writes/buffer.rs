//! Rows that wait in the gateway's memory to become one batch.

use std::sync::Arc;

use arrow::{array::RecordBatch, compute::concat_batches};
use tallyfold_host::Reservation;
use tallyfold_ingest::Intake;
use tallyfold_model::{Result, TableSpec};
use tallyfold_sql::batch_bytes;

use super::held::too_large;

/// A batch of this size amortises its commit and its syncs, and is still quick to send again.
const FULL_BYTES: usize = 8 << 20;
/// Smaller pieces are merged, since each array has a cost of its own.
const SMALL_PIECE_BYTES: usize = 64 << 10;

/// Some rows of one table, in order. A clone shares them.
#[derive(Clone, Default)]
pub(super) struct Buffer {
    pieces: Vec<Arc<Piece>>,
    bytes: usize,
    /// Those of them for which the gateway's budget had no space.
    unreserved_bytes: usize,
}

struct Piece {
    rows: RecordBatch,
    bytes: usize,
    reservation: Option<Reservation>,
}

impl Buffer {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn unreserved_bytes(&self) -> usize {
        self.unreserved_bytes
    }

    /// Whether it has enough rows for a batch.
    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    /// Adds rows. Small pieces are merged like the digits of a binary counter, so that a row is
    /// copied a logarithmic number of times.
    pub fn push(
        &mut self,
        mut rows: RecordBatch,
        table: &TableSpec,
        intake: &Intake,
    ) -> Result<()> {
        while let Some(last) = self.pieces.pop_if(|last| {
            last.bytes < SMALL_PIECE_BYTES && last.rows.num_rows() <= rows.num_rows()
        }) {
            self.bytes -= last.bytes;
            self.unreserved_bytes -= if last.reservation.is_none() { last.bytes } else { 0 };
            rows = joined(table, [&last.rows, &rows])?;
        }
        let bytes = batch_bytes(&rows);
        let reservation = intake.reserve_buffer(bytes);
        self.bytes += bytes;
        self.unreserved_bytes += if reservation.is_none() { bytes } else { 0 };
        self.pieces.push(Arc::new(Piece { rows, bytes, reservation }));
        Ok(())
    }

    /// All its rows. The table may have been altered since the first were added.
    pub fn rows(&self, table: &TableSpec) -> Result<RecordBatch> {
        joined(table, self.pieces.iter().map(|piece| &piece.rows))
    }
}

/// Some rows of a table as one batch, with all the columns that it has by now.
pub(super) fn joined<'a>(
    table: &TableSpec,
    pieces: impl IntoIterator<Item = &'a RecordBatch>,
) -> Result<RecordBatch> {
    let pieces = pieces.into_iter().map(|rows| table.padded(rows)).collect::<Result<Vec<_>>>()?;
    concat_batches(&table.arrow_schema(), &pieces).map_err(too_large)
}
