//! Rows that a statement must have all at once, within the node's memory.

use std::{pin::pin, sync::Arc, time::Duration};

use arrow::{
    array::{ArrayRef, BooleanArray, RecordBatch},
    compute::{concat_batches, filter_record_batch},
    error::ArrowError,
};
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tallyfold_model::{Code, Error, Result};
use tallyfold_sandbox::Reservation;
use tallyfold_sql::{Sandboxed, batch_bytes};
use tokio::time::sleep;

/// So much needs no reservation.
const FREE_BYTES: usize = 256 << 10;
/// The rows are joined, hashed and encoded, which takes about so many times their own memory.
const COPIES: usize = 3;

/// Its memory comes from the budget of queries, in which the greediest fails.
pub(super) struct HeldRows {
    sandboxed: Arc<Sandboxed>,
    pieces: Vec<RecordBatch>,
    bytes: usize,
    reserved_bytes: usize,
    reservation: Option<Reservation>,
}

impl HeldRows {
    pub fn new(sandboxed: &Arc<Sandboxed>) -> Self {
        let sandboxed = sandboxed.clone();
        Self {
            sandboxed,
            pieces: Vec::new(),
            bytes: 0,
            reserved_bytes: FREE_BYTES,
            reservation: None,
        }
    }

    /// Takes rows from a stream until it has so many bytes, or the stream ends.
    pub async fn read(
        sandboxed: &Arc<Sandboxed>,
        rows: &mut (impl Stream<Item = Result<RecordBatch>> + Unpin),
        enough_bytes: usize,
    ) -> Result<Self> {
        let mut held = Self::new(sandboxed);
        held.extend(rows, enough_bytes, Duration::MAX).await.map(|()| held)
    }

    /// The same for more rows, of which it takes only those that come within some time.
    pub async fn extend(
        &mut self,
        rows: &mut (impl Stream<Item = Result<RecordBatch>> + Unpin),
        enough_bytes: usize,
        patience: Duration,
    ) -> Result<()> {
        let mut rows = pin!(rows.take_until(sleep(patience)));
        while self.bytes < enough_bytes
            && let Some(piece) = rows.try_next().await?
        {
            self.push(piece).await?;
        }
        Ok(())
    }

    pub async fn push(&mut self, rows: RecordBatch) -> Result<()> {
        self.bytes += batch_bytes(&rows);
        self.pieces.extend((rows.num_rows() > 0).then_some(rows));
        if self.bytes > self.reserved_bytes {
            (self.reservation, self.reserved_bytes) = (None, self.bytes + self.bytes / 4);
            let reserving = self.sandboxed.reserve_bytes(COPIES * self.reserved_bytes).await;
            self.reservation =
                reserving.map_err(|it| it.at("the statement writes too many rows at once"))?;
        }
        Ok(())
    }

    pub fn pieces(&self) -> &[RecordBatch] {
        &self.pieces
    }

    /// All of them, if there are any. Their memory stays reserved.
    pub fn take(&mut self) -> Result<Option<RecordBatch>> {
        let pieces = std::mem::take(&mut self.pieces);
        pieces
            .first()
            .map(|first| concat_batches(first.schema_ref(), &pieces).map_err(too_large))
            .transpose()
    }

    pub fn into_stream(mut self) -> BoxStream<'static, Result<RecordBatch>> {
        let rows = stream::iter(std::mem::take(&mut self.pieces));
        rows.map(move |piece| {
            let _until_the_rows_are_dropped = &self;
            Ok(piece)
        })
        .boxed()
    }
}

/// Those of some rows whose positions pass a test.
pub(super) fn rows_where(
    rows: &RecordBatch,
    keeps: impl FnMut(usize) -> bool,
) -> Result<RecordBatch> {
    let mask = BooleanArray::new((0..rows.num_rows()).map(keeps).collect(), None);
    filter_record_batch(rows, &mask).map_err(too_large)
}

pub(super) fn columns_at(rows: &RecordBatch, positions: &[usize]) -> Vec<ArrayRef> {
    positions.iter().map(|&at| rows.column(at).clone()).collect()
}

/// All that can go wrong when rows are copied is that a column of text passes 2 GiB.
pub(super) fn too_large(error: ArrowError) -> Error {
    Error::new(Code::TooLarge, format!("the rows make no batch: {error}"))
}

/// The rows with each column of a single row of defaults that they lack.
pub(super) fn with_defaults(
    rows: RecordBatch,
    defaults: Option<&RecordBatch>,
) -> Result<RecordBatch> {
    let Some(defaults) = defaults else { return Ok(rows) };
    let first = arrow::array::UInt32Array::from(vec![0; rows.num_rows()]);
    let defaults = arrow::compute::take_record_batch(defaults, &first).map_err(too_large)?;
    let [given, all] = [&rows, &defaults].map(|it| {
        it.schema_ref()
            .fields()
            .iter()
            .zip(it.columns())
            .map(|(field, values)| (field.name(), values.clone(), true))
    });
    let lacking = all.filter(|(name, ..)| rows.column_by_name(name).is_none());
    RecordBatch::try_from_iter_with_nullable(given.chain(lacking)).map_err(too_large)
}
