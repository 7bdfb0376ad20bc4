//! Scans. A [`ShardReader`] is the proof that a shard held everything through some snapshot.

use std::{iter, sync::Arc};

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use tallyfold_codec::Condition;
use tallyfold_model::{Code, Error, Floor, KeySet, Result, Snapshot, Span, TimeSpan};

use crate::{
    folder::{Folder, Selection},
    holdings::Holdings,
    morsels::{Morsel, Morsels},
    piece,
};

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
        self.scan_where(scan, schema, Vec::new()).rows().map(|scanned| Ok(scanned?.rows))
    }

    /// As [`Self::scan`], but only the rows that meet all the conditions, and for many readers.
    pub fn scan_where(
        &self,
        scan: Scan,
        schema: &SchemaRef,
        conditions: Vec<Condition>,
    ) -> Morsels {
        let Scan { span, times, keys, columns } = scan;
        let morsels = if span.through > self.through {
            Err(Error::new(Code::Internal, format!("{span} is read at snapshot {}", self.through)))
        } else {
            self.folder.select(Selection { span, times, keys, floor: self.floor })
        };
        let wish = Arc::new((schema.clone(), columns, conditions));
        let decode = |pieces| Box::new(piece::rows(pieces, wish.clone())) as Morsel;
        match morsels {
            Ok(morsels) => morsels.into_iter().map(decode).collect(),
            Err(error) => Morsels::from_iter([Box::new(iter::once(Err(error))) as Morsel]),
        }
    }
}
