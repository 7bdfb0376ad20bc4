//! Makes the steps that multiply rows, or hoard them, pay out of the [`Room`].
//!
//! DataFusion counts what its sorts, aggregates and hash tables keep. It does not count what a window
//! function keeps, nor that a join or an `unnest` may copy one long value to every row of a batch.
//! Here each batch that goes into such a step renews a claim for the most that it could then take.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    compute::partition,
};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{WindowFrameBound, WindowFrameUnits},
    physical_expr::{
        PhysicalExpr,
        expressions::Literal,
        window::{
            PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr, WindowExpr,
        },
    },
    physical_plan::{
        ExecutionPlan,
        joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec},
        unnest::UnnestExec,
        windows::{BoundedWindowAggExec, WindowAggExec, WindowUDFExpr},
    },
};
use parking_lot::Mutex;

use crate::{
    Statistic,
    room::{Claim, Room, is_fixed, total_bytes, widest_bytes},
    statistic_of,
    weighed::constant_bytes,
};

/// The most rows that a step is given at once, and that a join gives.
pub(crate) const BATCH_ROWS: usize = 8192;

/// One step's claim, and what it rests on.
#[derive(Debug)]
pub(crate) struct Swell {
    room: Arc<Room>,
    state: Mutex<(Growth, Option<Claim>)>,
}

#[derive(Debug)]
enum Growth {
    /// For each side, its rows so far and the bytes of the widest.
    Join([(usize, usize); 2]),
    /// The positions of the arrays that become rows.
    Unnest(Vec<usize>),
    Window(Window),
}

impl Swell {
    /// `None` for a step that needs none.
    pub(crate) fn of(step: &dyn ExecutionPlan, room: &Arc<Room>) -> Option<Arc<Self>> {
        let growth = if let Some(step) = step.downcast_ref::<UnnestExec>() {
            let arrays = step.list_column_indices().iter();
            Growth::Unnest(arrays.map(|it| it.index_in_input_schema).collect())
        } else if let Some(step) = step.downcast_ref::<BoundedWindowAggExec>() {
            Growth::Window(Window::new(step.window_expr()))
        } else if let Some(step) = step.downcast_ref::<WindowAggExec>() {
            Growth::Window(Window::new(step.window_expr()))
        } else {
            let is_join = step.is::<HashJoinExec>()
                || step.is::<NestedLoopJoinExec>()
                || step.is::<CrossJoinExec>();
            is_join.then(|| Growth::Join(Default::default()))?
        };
        Some(Arc::new(Self { room: room.clone(), state: Mutex::new((growth, None)) }))
    }

    /// The step is about to be given these rows by its nth input.
    pub(crate) fn takes(&self, input: usize, batch: &RecordBatch) -> Result<()> {
        let (growth, claim) = &mut *self.state.lock();
        let widths = batch.columns().iter().map(|column| widest_bytes(column));
        let bytes = match growth {
            Growth::Join(sides) => {
                let (rows, widest) = &mut sides[input];
                (*rows, *widest) = (*rows + batch.num_rows(), widths.sum::<usize>().max(*widest));
                let [(left_rows, left_bytes), (right_rows, right_bytes)] = *sides;
                left_rows.saturating_mul(right_rows).min(BATCH_ROWS) * (left_bytes + right_bytes)
            }
            Growth::Unnest(arrays) => {
                let lists = arrays.iter().filter_map(|&at| batch.column(at).as_list_opt::<i32>());
                let rows: usize = lists.flat_map(|it| it.offsets().lengths()).sum();
                let copied = widths.enumerate().filter(|(at, _)| !arrays.contains(at));
                rows.saturating_mul(copied.map(|(_, bytes)| bytes).sum())
            }
            Growth::Window(window) => window.takes(batch, &self.room)?,
        };
        *claim = None;
        *claim = Some(self.room.claim(bytes)?);
        Ok(())
    }

    /// The step has given so many rows.
    pub(crate) fn gave(&self, rows: usize) {
        if let (Growth::Window(window), _) = &mut *self.state.lock() {
            window.given_rows += rows;
        }
    }
}

/// Window functions keep the rows that they have yet to give, and those that they may look back at.
#[derive(Debug, Default)]
struct Window {
    /// Each with the bytes of its widest arguments so far.
    functions: Vec<(Arc<dyn WindowExpr>, usize)>,
    taken_rows: usize,
    given_rows: usize,
    /// The most that a row has taken, on average over a batch.
    row_bytes: usize,
    last_partition_rows: usize,
    largest_partition_rows: usize,
}

impl Window {
    fn new(functions: &[Arc<dyn WindowExpr>]) -> Self {
        Self { functions: functions.iter().map(|it| (it.clone(), 0)).collect(), ..Self::default() }
    }

    /// The most bytes that the step may keep once it has these rows.
    fn takes(&mut self, batch: &RecordBatch, room: &Room) -> Result<usize> {
        let bytes: usize = batch.columns().iter().map(|column| total_bytes(column)).sum();
        self.row_bytes = self.row_bytes.max(bytes / batch.num_rows());
        self.taken_rows += batch.num_rows();
        self.note_partitions(batch)?;
        // Rows are copied as they are joined into one batch.
        let (mut each_bytes, mut behind_rows) = (2 * self.row_bytes, 0);
        for (function, widest) in &mut self.functions {
            let mut now = 0;
            for argument in arguments(&**function) {
                now += match argument.downcast_ref::<Literal>() {
                    Some(constant) => constant_bytes(constant.value()),
                    None if is_fixed(&argument.data_type(batch.schema_ref())?) => size_of::<i128>(),
                    None => widest_bytes(&room.hold(evaluate(&argument, batch)?)?),
                };
            }
            *widest = now.max(*widest);
            let values = 1 + values_collected(&**function, self.largest_partition_rows);
            let result_bytes =
                widest.saturating_mul(values).saturating_add(size_of::<ScalarValue>());
            each_bytes = each_bytes.saturating_add(result_bytes);
            behind_rows = behind_rows.max(rows_behind(&**function));
        }
        let kept_rows = self.taken_rows
            - self.given_rows.saturating_sub(behind_rows.min(self.largest_partition_rows));
        Ok(kept_rows.saturating_mul(each_bytes))
    }

    /// A batch's first partition is taken to go on from the last batch's.
    fn note_partitions(&mut self, batch: &RecordBatch) -> Result<()> {
        let keys = self.functions[0].0.partition_by().iter().map(|key| evaluate(key, batch));
        let sizes = match &keys.collect::<Result<Vec<_>>>()?[..] {
            [] => vec![batch.num_rows()],
            keys => partition(keys)?.ranges().iter().map(|range| range.len()).collect(),
        };
        for (at, rows) in sizes.into_iter().enumerate() {
            self.last_partition_rows = rows + if at == 0 { self.last_partition_rows } else { 0 };
            self.largest_partition_rows = self.largest_partition_rows.max(self.last_partition_rows);
        }
        Ok(())
    }
}

fn evaluate(expr: &Arc<dyn PhysicalExpr>, batch: &RecordBatch) -> Result<ArrayRef> {
    expr.evaluate(batch)?.into_array(batch.num_rows())
}

/// All of a function's arguments. For `lag` and its like, `expressions` gives only the first.
fn arguments(function: &dyn WindowExpr) -> Vec<Arc<dyn PhysicalExpr>> {
    let standard = function.as_any().downcast_ref::<StandardWindowExpr>();
    let call = standard.and_then(|it| it.get_standard_func_expr().as_any().downcast_ref());
    call.map_or_else(|| function.expressions(), |call: &WindowUDFExpr| call.args().to_vec())
}

/// How many of its frame's values one result may be made of, beyond one.
fn values_collected(function: &dyn WindowExpr, partition_rows: usize) -> usize {
    let any = function.as_any();
    let plain = any.downcast_ref::<PlainAggregateWindowExpr>().map(|it| it.get_aggregate_expr());
    let sliding =
        any.downcast_ref::<SlidingAggregateWindowExpr>().map(|it| it.get_aggregate_expr());
    let frame = function.get_window_frame();
    let frame_rows = match (frame.units, rows_to(&frame.start_bound), rows_to(&frame.end_bound)) {
        (WindowFrameUnits::Rows, Some(start), Some(end)) => start.saturating_add(end),
        _ => usize::MAX,
    };
    let most = match plain.or(sliding).map(|aggregate| statistic_of(aggregate.fun())) {
        Some(None) => frame_rows,
        Some(Some(Statistic::ApproxTopK(k))) => *k as usize,
        _ => 0,
    };
    most.min(partition_rows)
}

/// How many rows that have been given a function may still look at. A frame that begins with its
/// partition is summed up as it goes, and needs none of those rows again.
fn rows_behind(function: &dyn WindowExpr) -> usize {
    let frame = function.get_window_frame();
    let by_frame = match &frame.start_bound {
        WindowFrameBound::Preceding(offset) if !offset.is_null() => {
            let rows =
                rows_to(&frame.start_bound).filter(|_| frame.units == WindowFrameUnits::Rows);
            rows.unwrap_or(usize::MAX)
        }
        _ => 0,
    };
    let offset =
        arguments(function).get(1).and_then(|it| count(it.downcast_ref::<Literal>()?.value()));
    by_frame.max(offset.unwrap_or(0))
}

/// How far a bound lies from the row, unless it is unbounded or not a count.
fn rows_to(bound: &WindowFrameBound) -> Option<usize> {
    match bound {
        WindowFrameBound::CurrentRow => Some(0),
        WindowFrameBound::Preceding(rows) | WindowFrameBound::Following(rows) => count(rows),
    }
}

fn count(rows: &ScalarValue) -> Option<usize> {
    match *rows {
        ScalarValue::Int32(rows) => rows.map(|it| it.unsigned_abs() as usize),
        ScalarValue::Int64(rows) => rows.map(|it| it.unsigned_abs() as usize),
        ScalarValue::UInt64(rows) => rows.map(|it| it as usize),
        _ => None,
    }
}
