//! Folds a shard's rows into cells, for a question or for a rollup.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, RecordBatch},
    datatypes::TimestampMicrosecondType,
};
use tallyfold_model::{Result, Span, Table, TimeSpan};
use tallyfold_store::{Condition, Morsels, Scan, ShardReader};

use super::{Passing, lexicon::Lexicon};
use crate::{
    fold::Cells,
    plan::{GroupPlan, Plan},
    region::Region,
};

/// Keys and states, which may take some hundred bytes each.
const VALUES_A_SLICE: usize = 1 << 16;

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
        let has_tail = self.passing != Passing::Never && !self.plan.selection.reads.is_empty();
        Ok(if has_tail { cells.with_tail() } else { cells })
    }

    /// Whether the other's cells can be merged with this one's.
    pub fn numbers_like(&self, other: &Self) -> bool {
        self.lexicons.iter().zip(&other.lexicons).all(|(ours, theirs)| is_same(ours, theirs))
    }

    /// Each row may begin a group, so a budget must be looked at after each of these.
    pub fn slices(&self, batch: &RecordBatch) -> impl Iterator<Item = RecordBatch> {
        let (rows, most_rows) =
            (batch.num_rows(), VALUES_A_SLICE.div_ceil(self.plan.selection.types.len().max(1)));
        (0..rows).step_by(most_rows).map(move |at| batch.slice(at, most_rows.min(rows - at)))
    }

    /// Folds rows that have passed the filter.
    pub fn add(&self, cells: &mut Cells, passed: &RecordBatch) -> Result<()> {
        let mut columns = self.plan.selection.apply(passed)?.columns;
        let arguments = &mut columns[self.plan.types.keys.len()..];
        for (values, lexicon) in arguments.iter_mut().zip(&self.lexicons) {
            if let Some(lexicon) = lexicon {
                *values = lexicon.numbers(values)?;
            }
        }
        cells.add(&columns, passed.columns()).map(drop)
    }
}

pub fn is_same(one: &Option<Arc<Lexicon>>, other: &Option<Arc<Lexicon>>) -> bool {
    one.as_ref().map(Arc::as_ptr) == other.as_ref().map(Arc::as_ptr)
}

/// The rows of some batches that pass a plan's filter, with the columns that it reads: all of them, or
/// only those whose time lies in `edge`.
pub fn rows_for(plan: &Plan, reader: &ShardReader, span: Span, edge: Option<TimeSpan>) -> Morsels {
    let (Region { times, keys }, Table { spec, .. }) = (plan.region.clone(), &*plan.table);
    let scan = Scan { span, times: edge.or(times), keys, columns: plan.selection.reads.clone() };
    let edge = spec.time_column.zip(edge).map(|(column, edge)| within(column, edge));
    let conditions = edge.into_iter().chain(plan.conditions.iter().cloned()).collect();
    reader.scan_where(scan, &spec.arrow_schema(), conditions)
}

/// [`crate::region::within`] would say the same. But that would have to be compiled for each edge of
/// each question, and its two conjuncts would be two passes over the times.
fn within(column: usize, TimeSpan { first, last }: TimeSpan) -> Condition {
    let test = move |columns: Vec<ArrayRef>, _| {
        let times = columns[0].as_primitive::<TimestampMicrosecondType>();
        Ok(BooleanArray::from_unary(times, |time| (first..=last).contains(&time)))
    };
    Condition { columns: vec![column], test: Arc::new(test), range: Some(first..=last) }
}
