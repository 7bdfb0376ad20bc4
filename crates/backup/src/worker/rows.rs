//! From the stored copies of some batches to the rows that a backup has of them.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, RecordBatch, new_null_array},
    datatypes::SchemaRef,
};
use tallyfold_ingest::{CopyDecoder, FillEvaluator, Placed, Slices};
use tallyfold_model::{Error, Misfit, Result, Snapshot, TableSpec};
use tallyfold_store::{BatchCopy, ShardReader};

use super::ListedBatch;
use crate::unfill::Unfill;

/// The rows that a snapshot has of one batch.
pub(super) struct Rows {
    /// All that are not set apart.
    pub counting: Placed,
    /// Present if superseded rows are set apart.
    pub superseded: Option<Placed>,
    /// Whether they may have had values in dropped columns, which are NULL here, or have been given those of fills.
    pub are_blanked: bool,
    /// Given if they are still as they are stored, since their fills may make them too large to have at once.
    pub unfilled: Option<Arc<Columns>>,
}

impl Rows {
    /// Some of them as they are backed up.
    pub fn slices(&self, some: &Placed) -> impl Iterator<Item = Result<RecordBatch>> {
        let whole = self.unfilled.is_none().then(|| Ok(some.rows.clone()));
        let filled =
            |columns: Arc<Columns>| Slices::new(some.rows.clone(), move |it| columns.filled(it));
        whole.into_iter().chain(self.unfilled.clone().map(filled).into_iter().flatten())
    }

    /// What a restore can leave out of them.
    pub fn unfill(&self) -> Result<Option<Unfill>> {
        let Some(columns) = &self.unfilled else { return Ok(None) };
        let filled = self.all().flat_map(|some| {
            let columns = columns.clone();
            Slices::new(some.rows.clone(), move |it| columns.with_fills(it))
        });
        let stored = self.all().map(|it| &it.rows);
        Unfill::of(&columns.spec, &columns.blanks().collect(), stored, filled)
    }

    pub fn all(&self) -> impl Iterator<Item = &Placed> {
        [&self.counting].into_iter().chain(&self.superseded)
    }

    pub fn count(&self) -> usize {
        self.all().map(|placed| placed.rows.num_rows()).sum()
    }
}

/// The table's columns at the backup's snapshot.
pub(super) struct Columns {
    pub schema: SchemaRef,
    pub spec: TableSpec,
    pub fills: FillEvaluator,
    /// See [`WritePart::dropped_columns`].
    pub dropped: Vec<(usize, Snapshot)>,
}

impl Columns {
    /// The dropped ones, but for the stamp.
    fn blanks(&self) -> impl Iterator<Item = usize> {
        self.dropped.iter().map(|it| it.0).filter(|&at| Some(at) != self.spec.stamp_column())
    }

    fn blanked(&self, mut columns: Vec<ArrayRef>) -> Result<RecordBatch> {
        for at in self.blanks() {
            columns[at] = new_null_array(columns[at].data_type(), columns[at].len());
        }
        RecordBatch::try_new(self.schema.clone(), columns).map_err(|_| Error::met_a_bug())
    }

    fn with_fills(&self, stored: &RecordBatch) -> Result<RecordBatch> {
        (self.fills.0)(&self.spec, stored, Misfit::IsNull)
    }

    fn filled(&self, stored: &RecordBatch) -> Result<RecordBatch> {
        let mut columns = self.with_fills(stored)?.columns().to_vec();
        self.spec.stamp(&mut columns);
        self.blanked(columns)
    }
}

/// What has been read of some consecutive batches.
pub(super) struct Copies {
    pub copies: Vec<Option<BatchCopy>>,
    pub decoder: CopyDecoder,
    pub columns: Arc<Columns>,
    /// The batches before it never count again, and are restored without any later column.
    pub last_rewrite: Option<Snapshot>,
    /// Tells which rows of a keyed table are superseded, if those are set apart.
    pub keyed: Option<ShardReader>,
}

impl Copies {
    /// Each one's rows, with the columns of the backup's snapshot. `batches` begins with the first.
    pub fn rows(&self, batches: &[ListedBatch]) -> impl Iterator<Item = Result<Rows>> {
        let Columns { schema, spec, dropped, .. } = &*self.columns;
        self.copies.iter().zip(batches).map(move |(copy, ListedBatch { entry, original })| {
            if original.is_removed() {
                let rows = RecordBatch::new_empty(schema.clone());
                return Ok(Rows {
                    counting: Placed { rows, positions: Vec::new() },
                    superseded: None,
                    are_blanked: false,
                    unfilled: None,
                });
            }
            let lacking = || Error::unavailable(format!("it lacks batch {}", entry.batch));
            let Placed { rows, positions } =
                self.decoder.rows(entry, copy.as_ref().ok_or_else(lacking)?)?;
            let mask = self.keyed.as_ref().map(|it| it.superseded(entry, &rows)).transpose()?;
            let stored = rows.project(&Vec::from_iter(0..spec.columns.len()));
            let stored = stored.map_err(|_| Error::met_a_bug())?;
            let is_filled = spec.needs_fill(&stored) && self.last_rewrite <= Some(entry.snapshot);
            // A restored part does not show whether it has been blanked before.
            let are_blanked = is_filled
                || entry.part.is_some() && dropped.iter().any(|&(_, since)| entry.snapshot < since)
                || self.columns.blanks().any(|at| stored.column(at).null_count() < rows.num_rows());
            let unfilled = is_filled.then(|| self.columns.clone());
            let rows =
                if is_filled { stored } else { self.columns.blanked(stored.columns().to_vec())? };
            let all = Placed { rows, positions };
            let (counting, superseded) = match mask {
                None => (all, None),
                Some(mask) => (all.only(!&mask)?, Some(all.only(mask)?)),
            };
            Ok(Rows { counting, superseded, are_blanked, unfilled })
        })
    }
}
