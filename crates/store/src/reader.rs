//! Scans. A [`ShardReader`] is the proof that a shard held everything through some snapshot.

use std::sync::Arc;

use arrow::{array::RecordBatch, compute::concat_batches, datatypes::SchemaRef};
use tallyfold_codec::Condition;
use tallyfold_model::{Code, Error, Floor, KeySet, Result, Snapshot, Span, TimeSpan};

use crate::{
    folder::{Folder, Selection},
    holdings::Holdings,
    piece,
};

/// Small batches are joined until they have about this many rows, stand for this many, or take this
/// much memory.
const ENOUGH_ROWS: usize = 2048;
const ENOUGH_READ_ROWS: usize = 1 << 16;
const ENOUGH_BYTES: usize = 1 << 20;

/// Which rows to read. Whole batches are skipped or read, so the caller still filters the rows.
#[derive(Clone, Debug)]
pub struct Scan {
    /// The batches first held by these snapshots.
    pub span: Span,
    /// If given, only batches with a time in here. A NULL time lies in no span.
    pub times: Option<TimeSpan>,
    /// Only batches with one of these `cluster_by` values; [`KeySet::Any`] for all.
    pub keys: KeySet,
    /// The positions of the columns to decode, in the order wanted.
    pub columns: Vec<usize>,
}

/// One step of a scan.
pub struct Scanned {
    /// Those that meet the conditions.
    pub rows: RecordBatch,
    /// How many rows it stands for, with those that a condition has left out.
    pub read_rows: usize,
}

impl From<RecordBatch> for Scanned {
    fn from(rows: RecordBatch) -> Self {
        Self { read_rows: rows.num_rows(), rows }
    }
}

/// Reads one shard, at one snapshot or before it.
#[derive(Clone)]
pub struct ShardReader {
    folder: Arc<Folder>,
    through: Snapshot,
    changed: Snapshot,
    floor: Floor,
}

impl ShardReader {
    /// `holdings` are the folder's, and must be followed that far.
    pub(crate) fn new(folder: &Arc<Folder>, holdings: &Holdings, through: Snapshot) -> Self {
        Self {
            folder: folder.clone(),
            through,
            changed: holdings.changed(through),
            floor: holdings.floor(),
        }
    }

    /// The last snapshot up to [`Self::through`] that added a batch, or the empty one.
    pub fn changed(&self) -> Snapshot {
        self.changed
    }

    /// The floor that it reads under. A scan that a later one overtakes is whole, or fails.
    pub fn floor(&self) -> Floor {
        self.floor
    }

    /// Fails if the shard's floor has risen since.
    pub fn check_floor(&self) -> Result<()> {
        let is_newest = self.folder.holdings.lock().floor() == self.floor;
        is_newest.then_some(()).ok_or_else(|| self.folder.overtaken())
    }

    /// A reader at the same snapshot, of the batches that have not expired since.
    pub fn under_newest_floor(&self) -> Self {
        Self { floor: self.folder.holdings.lock().floor(), ..self.clone() }
    }

    /// The newest snapshot that it can read.
    pub fn through(&self) -> Snapshot {
        self.through
    }

    /// The rows, in no promised order. `schema` is the whole table's. The iterator blocks, and gives
    /// either every row or an error, after which it ends. Damage is a `Corrupt` error, and the batches
    /// that it touched are lacking from then on.
    pub fn scan(
        &self,
        scan: Scan,
        schema: &SchemaRef,
    ) -> impl Iterator<Item = Result<RecordBatch>> + Send + 'static + use<> {
        self.scan_where(scan, schema, Vec::new()).map(|scanned| Ok(scanned?.rows))
    }

    /// As [`Self::scan`], but only the rows that meet all the conditions.
    pub fn scan_where(
        &self,
        scan: Scan,
        schema: &SchemaRef,
        conditions: Vec<Condition>,
    ) -> impl Iterator<Item = Result<Scanned>> + Send + 'static + use<> {
        let Scan { span, times, keys, columns } = scan;
        let pieces = if span.through > self.through {
            Err(Error::new(Code::Internal, format!("{span} is read at snapshot {}", self.through)))
        } else {
            self.folder.select(Selection { span, times, keys, floor: self.floor })
        };
        let mut parts =
            Some(pieces.map(|pieces| piece::rows(pieces, schema.clone(), columns, conditions)));
        std::iter::from_fn(move || {
            let next = parts.take()?.and_then(|mut rest| {
                let rows = next_rows(&mut rest)?;
                parts = Some(Ok(rest));
                Ok(rows)
            });
            next.transpose()
        })
    }
}

fn next_rows(rest: &mut impl Iterator<Item = Result<Scanned>>) -> Result<Option<Scanned>> {
    let (mut parts, mut rows, mut read_rows, mut bytes) = (Vec::new(), 0, 0, 0);
    while rows < ENOUGH_ROWS
        && read_rows < ENOUGH_READ_ROWS
        && bytes < ENOUGH_BYTES
        && let Some(part) = rest.next().transpose()?
    {
        (rows, read_rows) = (rows + part.rows.num_rows(), read_rows + part.read_rows);
        bytes += part.rows.get_array_memory_size();
        parts.push(part.rows);
    }
    let rows = match &parts[..] {
        [] => return Ok(None),
        [only] => only.clone(),
        [first, ..] => concat_batches(first.schema_ref(), &parts)
            .map_err(|error| Error::new(Code::TooLarge, error.to_string()))?,
    };
    Ok(Some(Scanned { rows, read_rows }))
}
