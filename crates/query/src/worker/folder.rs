//! Folds a shard's rows into cells, for a question or for a rollup.

use std::sync::Arc;

use arrow::{
    array::{AsArray, BooleanArray, RecordBatch},
    compute::filter_record_batch,
    datatypes::TimestampMicrosecondType,
};
use tallyfold_model::{Result, Span, Table, TimeSpan};
use tallyfold_store::{Scan, Scanned, ShardReader};

use super::{Passing, lexicon::Lexicon};
use crate::{
    error::OrModelError,
    fold::Cells,
    plan::{GroupPlan, Plan},
    region::Region,
};

/// A grouping, as one worker runs it on one shard.
#[derive(Clone)]
pub struct Folder {
    pub plan: Arc<GroupPlan>,
    /// For each state, the lexicon whose numbers it is kept in, if it is.
    pub lexicons: Vec<Option<Arc<Lexicon>>>,
    /// Unless this is `Never`, its cells have a tail.
    pub passing: Passing,
}

impl Folder {
    pub fn new(groups: &Arc<GroupPlan>, lexicons: Vec<Option<Arc<Lexicon>>>) -> Self {
        Self { plan: groups.clone(), lexicons, passing: Passing::Never }
    }

    pub fn empty(&self) -> Result<Cells> {
        let cells = Cells::new(&self.plan.types, |state| self.lexicons[state].is_some())?;
        let has_tail = self.passing != Passing::Never && self.plan.selection.has_needs();
        Ok(if has_tail { cells.with_tail() } else { cells })
    }

    /// Whether the other's cells can be merged with this one's.
    pub fn numbers_like(&self, other: &Self) -> bool {
        self.lexicons.iter().zip(&other.lexicons).all(|(ours, theirs)| is_same(ours, theirs))
    }

    pub fn add(&self, cells: &mut Cells, batch: &RecordBatch) -> Result<()> {
        self.add_passed(cells, &self.plan.selection.filter(batch)?)
    }

    /// For rows that have passed the filter already.
    pub fn add_passed(&self, cells: &mut Cells, passed: &RecordBatch) -> Result<()> {
        let mut columns = self.plan.selection.compute(passed)?.columns;
        let arguments = &mut columns[self.plan.types.keys.len()..];
        for (values, lexicon) in arguments.iter_mut().zip(&self.lexicons) {
            if let Some(lexicon) = lexicon {
                *values = lexicon.numbers(values)?;
            }
        }
        cells.add(&columns, &self.plan.selection.needed(passed)).map(drop)
    }
}

pub fn is_same(one: &Option<Arc<Lexicon>>, other: &Option<Arc<Lexicon>>) -> bool {
    one.as_ref().map(Arc::as_ptr) == other.as_ref().map(Arc::as_ptr)
}

/// The rows of some batches that a plan may want, with the columns that it reads: all of them, or
/// only those whose time lies in `edge`.
pub fn rows_for(
    plan: &Plan,
    reader: &ShardReader,
    span: Span,
    edge: Option<TimeSpan>,
) -> impl Iterator<Item = Result<Scanned>> + Send + use<> {
    let (Region { times, keys }, Table { spec, .. }) = (plan.region.clone(), &*plan.table);
    let mut columns = plan.selection.reads.clone();
    columns.extend(spec.time_column.filter(|_| edge.is_some()));
    let scan = Scan { span, times: edge.or(times), keys, columns };
    let rows = reader.scan_where(scan, &spec.arrow_schema(), plan.conditions.clone());
    rows.map(move |scanned| match (scanned?, edge) {
        (scanned, Some(edge)) => Ok(Scanned { rows: within(scanned.rows, edge)?, ..scanned }),
        (scanned, None) => Ok(scanned),
    })
}

/// The rows whose last column, a time, lies in the span; without that column.
fn within(mut batch: RecordBatch, span: TimeSpan) -> Result<RecordBatch> {
    let times = batch.remove_column(batch.num_columns() - 1);
    let times = times.as_primitive::<TimestampMicrosecondType>();
    let inside = BooleanArray::from_unary(times, |time| (span.first..=span.last).contains(&time));
    filter_record_batch(&batch, &inside).or_model()
}
