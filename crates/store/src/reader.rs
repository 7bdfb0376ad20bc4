//! Scans. A [`ShardReader`] is the proof that a shard held everything through some snapshot.

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, RecordBatchOptions},
    compute::concat,
    datatypes::SchemaRef,
};
use tallyfold_codec::Reader;
use tallyfold_model::{Code, Error, Floor, KeySet, Result, Snapshot, Span, TimeSpan};

use crate::{
    folder::{Copies, Folder, Selection},
    holdings::Holdings,
};

/// Small batches are joined until they have about this many rows, or took this many bytes on disk.
const ENOUGH_ROWS: usize = 8192;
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

    /// The last floor that took batches from this copy of the shard. Whatever was folded under
    /// another holds other batches. A scan that a later one overtakes is whole, or fails.
    pub fn floor(&self) -> Floor {
        self.floor
    }

    /// The newest snapshot that it can read.
    pub fn through(&self) -> Snapshot {
        self.through
    }

    /// The rows, in no promised order. `schema` is the whole table's. The iterator blocks, and gives
    /// either every row or an error, after which it ends. Damage is a `Corrupt` error, and the batch
    /// is lacking from then on.
    pub fn scan(
        &self,
        scan: Scan,
        schema: &SchemaRef,
    ) -> impl Iterator<Item = Result<RecordBatch>> + Send + 'static + use<> {
        let Scan { span, times, keys, columns } = scan;
        let mut copies = Some(if span.through > self.through {
            Err(Error::new(Code::Internal, format!("{span} is read at snapshot {}", self.through)))
        } else {
            self.folder.select(Selection { span, times, keys, floor: self.floor })
        });
        let schema = schema.clone();
        std::iter::from_fn(move || {
            let next = copies.take()?.and_then(|mut rest| {
                let rows = next_rows(&mut rest, &schema, &columns)?;
                copies = Some(Ok(rest));
                Ok(rows)
            });
            next.transpose()
        })
    }
}

fn next_rows(
    copies: &mut Copies,
    schema: &SchemaRef,
    columns: &[usize],
) -> Result<Option<RecordBatch>> {
    let (mut parts, mut rows, mut bytes) = (Vec::new(), 0, 0);
    while rows < ENOUGH_ROWS
        && bytes < ENOUGH_BYTES
        && let Some((batch, copy)) = copies.next().transpose()?
    {
        // Bytes that pass their checksum and do not decode are not marked as damaged. Every replica
        // has the same, and would give up its copy for the same mistake.
        let part = Reader::new(&copy).rows(schema, Some(columns))?;
        if part.num_rows() != batch.rows as usize {
            return Err(Error::corrupt("a batch has another number of rows than its entry"));
        }
        (rows, bytes) = (rows + part.num_rows(), bytes + copy.len());
        parts.push(part);
    }
    if parts.len() < 2 {
        return Ok(parts.pop());
    }
    let joined = (0..columns.len())
        .map(|at| concat(&parts.iter().map(|part| part.column(at).as_ref()).collect::<Vec<_>>()));
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    let joined = joined
        .collect::<Result<_, _>>()
        .and_then(|joined| RecordBatch::try_new_with_options(parts[0].schema(), joined, &options));
    joined.map(Some).map_err(|error| Error::new(Code::TooLarge, error.to_string()))
}
