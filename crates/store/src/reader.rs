//! Scans. A [`ShardReader`] is the proof that a shard held everything through some snapshot.

use std::{iter, sync::Arc};

use arrow::{
    array::{RecordBatch, RecordBatchOptions},
    datatypes::SchemaRef,
};
use tallyfold_codec::{Condition, Tile};
use tallyfold_model::{
    Code, Error, Generation, KeySet, Result, RetentionWatermark, ShardChange, Snapshot, Span,
    TimeSpan, ZoneMap,
};

use crate::{
    blobs::Blobs,
    morsels::{Morsels, Request},
    selection::Selection,
    shard::LocalShard,
    shard_state::ShardState,
};

/// Which rows to read. `times` and `keys` only allow rows to be skipped, so the caller still filters.
#[derive(Clone, Debug)]
pub struct Scan {
    /// The batches first held by these snapshots.
    pub span: Span,
    /// If given, batches with no time in here may be left out. A NULL time lies in no span.
    pub times: Option<TimeSpan>,
    /// Batches with none of these `cluster_by` values may be left out; [`KeySet::Any`] for all.
    pub keys: KeySet,
    /// The positions of the columns that will be read, in the order wanted.
    pub columns: Vec<usize>,
}

/// Reads one shard, at one snapshot or before it.
#[derive(Clone)]
pub struct ShardReader {
    shard: Arc<LocalShard>,
    through: Snapshot,
    changed: Snapshot,
    generation: Generation,
    /// The removals through this snapshot apply to its scans.
    as_of: Snapshot,
    last_removal: Snapshot,
    erasing: Snapshot,
}

impl ShardReader {
    /// `shard_state` are the folder's, and must be followed that far.
    pub(crate) fn new(
        shard: &Arc<LocalShard>,
        shard_state: &ShardState,
        through: Snapshot,
    ) -> Self {
        Self {
            shard: shard.clone(),
            through,
            changed: shard_state.changed(through),
            generation: shard_state.generation(),
            as_of: through,
            last_removal: shard_state.removals.last_through(through),
            erasing: shard_state.removals.erasing(),
        }
    }

    /// A snapshot after which no batch was added until [`Self::through`]. It is nearly always the
    /// last that added one, or the empty one.
    pub fn changed(&self) -> Snapshot {
        self.changed
    }

    /// The watermark that it reads under.
    pub fn watermark(&self) -> RetentionWatermark {
        self.generation.watermark
    }

    /// The generation that it reads. A scan that a later one overtakes is whole, or fails.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Fails if the shard's watermark has risen since, or batches have been given up.
    pub fn check_generation(&self) -> Result<()> {
        let is_newest = self.shard.folder.shard_state.lock().generation() == self.generation;
        is_newest.then_some(()).ok_or_else(|| self.shard.folder.overtaken())
    }

    /// Fails if rows of its snapshot are being erased by now.
    pub fn check_unerased(&self) -> Result<()> {
        let erasing = self.shard.folder.shard_state.lock().removals.erasing();
        (erasing <= self.through).then_some(()).ok_or_else(|| self.shard.folder.overtaken())
    }

    /// A reader at the same snapshot, of the batches that have not expired since.
    pub fn under_newest_watermark(&self) -> Self {
        let watermark = self.shard.folder.shard_state.lock().watermark();
        Self { generation: Generation { watermark, ..self.generation }, ..self.clone() }
    }

    /// A snapshot that has the same removals as [`Self::through`]. It is the empty one if the table
    /// has never had any.
    pub fn last_removal(&self) -> Snapshot {
        self.last_removal
    }

    /// The retractions and deletions between two snapshots, in either order. Appends are not listed,
    /// since a scan of the span finds them.
    pub fn removals_between(&self, one: Snapshot, other: Snapshot) -> Vec<ShardChange> {
        let span = Span { after: one.min(other), through: one.max(other) };
        self.shard.folder.shard_state.lock().removals_in(span)
    }

    /// The last removal whose rows are being erased, or have been. No earlier snapshot can be read.
    pub fn erasing(&self) -> Snapshot {
        self.erasing
    }

    /// The snapshot at which the ledger ordered the newest erasure.
    pub fn erasing_since(&self) -> Snapshot {
        self.shard.folder.shard_state.lock().removals.state().erasing_since
    }

    /// A reader that also gives the removed rows which some readable snapshot still has.
    pub fn with_unerased_rows(&self) -> Self {
        Self { as_of: self.as_of.min(self.erasing), ..self.clone() }
    }

    /// The first deletion whose rows nobody has looked for yet, and a scan for those rows. Until they
    /// are [located](Self::note_located), it counts as touching all that its predicate allows.
    pub fn unlocated_deletion(
        &self,
        schema: &SchemaRef,
        columns: Vec<usize>,
    ) -> Result<Option<(Snapshot, Morsels)>> {
        let Some(filter) = self.shard.folder.shard_state.lock().unlocated(self.through) else {
            return Ok(None);
        };
        let ZoneMap { times, keys } = filter.zone_map().cloned().unwrap_or_default();
        let times = times.filter(|&times| times != TimeSpan::ALL);
        let span = Span::through(filter.through());
        let scan = Scan { span, times, keys, columns };
        let rows = self.with_unerased_rows().scan_where(scan, schema, vec![filter.matches()?]);
        Ok(Some((filter.snapshot(), rows)))
    }

    /// Gives the times of the rows that such a scan has found, if any. They must be
    /// [`TimeSpan::ALL`] if one had no time.
    pub fn note_located(&self, deletion: Snapshot, times: Option<TimeSpan>) {
        let unlocated = self.shard.folder.shard_state.lock().unlocated(self.through);
        if let Some(filter) = unlocated.filter(|filter| filter.snapshot() == deletion) {
            filter.note_located(times);
        }
    }

    /// Whether the [summaries](Self::summaries) on the disk may have rows that are to be erased.
    pub fn must_erase_summaries(&self) -> bool {
        self.shard.folder.shard_state.lock().erasure.summaries < self.erasing
    }

    /// Says that they no longer have.
    pub fn note_summaries_erased(&self) {
        self.shard.folder.shard_state.lock().erasure.summaries = self.erasing;
    }

    /// The files in which others keep what they have worked out from this shard's rows.
    pub fn summaries(&self) -> Blobs {
        self.shard.folder.summaries.blobs()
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
        let columns = scan.columns.clone();
        let projected = schema.project(&columns).expect("the columns are the table's").into();
        let mut morsels = Some(self.scan_where(scan, schema, Vec::new()));
        iter::from_fn(move || {
            let left = morsels.as_ref()?;
            let rows = left.next_tile().transpose()?.and_then(|mut tile| {
                let rows = rows_of(&mut tile, &columns, &projected)?;
                // A tile with long texts comes in several slices.
                if !tile.is_finished() {
                    left.put_back(tile);
                }
                Ok(rows)
            });
            morsels.take_if(|_| rows.is_err());
            Some(rows)
        })
    }

    /// The tiles with the rows that meet all the conditions, for many readers.
    pub fn scan_where(
        &self,
        scan: Scan,
        schema: &SchemaRef,
        conditions: Vec<Condition>,
    ) -> Morsels {
        let Scan { span, times, keys, columns } = scan;
        let mut selection = Selection {
            times,
            keys,
            as_of: Some(self.as_of),
            ..Selection::everything(span, self.watermark())
        };
        let selected = if span.through > self.through {
            Err(Error::new(Code::Internal, format!("{span} is read at snapshot {}", self.through)))
        } else {
            self.shard.select(&mut selection).and_then(|selected| {
                let is_current = selection.last_loss == self.generation.last_loss;
                is_current.then_some(selected).ok_or_else(|| self.shard.folder.overtaken())
            })
        };
        let shard = self.shard.clone();
        // A deletion may test a column that was added after the caller had taken its schema.
        let is_wider = |newest: &&SchemaRef| newest.fields().len() > schema.fields().len();
        let schema = selection.removed.schema.as_ref().filter(is_wider).unwrap_or(schema).clone();
        Morsels::new(Request { shard, selection, schema, columns, conditions }, selected)
    }
}

fn rows_of(tile: &mut Tile, columns: &[usize], schema: &SchemaRef) -> Result<RecordBatch> {
    let slice = tile.next_slice(usize::MAX)?;
    let arrays = columns.iter().map(|&column| slice.column(column, None)).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(slice.rows()));
    RecordBatch::try_new_with_options(schema.clone(), arrays, &options)
        .map_err(|error| Error::corrupt(format!("stored rows do not fit their table: {error}")))
}
