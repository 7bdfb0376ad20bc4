//! Running and moving aggregates, such as `sum(kwh) OVER (PARTITION BY meter ORDER BY ts)`.
//!
//! DataFusion gives an accumulator one row, and asks it for one value, at a time. Here the states of all the
//! frames of a batch are made in one loop and finished together. That gives the same bits, since they are exact.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch, UInt64Array},
    compute::{partition, take},
};
use datafusion::{
    common::{DFSchema, ScalarValue},
    error::Result,
    logical_expr::{Expr, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition},
    physical_expr::PhysicalExpr,
};
use tallyfold_summary::{States, Statistic};

use crate::{error::carry, statistic_of, typing::compile};

#[derive(Clone)]
pub(super) struct FrameAggregate {
    statistic: Statistic,
    argument: Arc<dyn PhysicalExpr>,
    start: Bound,
    end: Bound,
}

#[derive(Clone, Copy, PartialEq)]
enum Bound {
    /// The partition's first or last row.
    Unbounded,
    /// The row so many after the current one, or before it if negative.
    Offset(isize),
    /// The first or last row that ties with the current one.
    Peer,
}

impl FrameAggregate {
    /// `None` unless the call is of a statistic, over a frame that is counted in rows or ends at the row's
    /// peers. A state that holds values is too large to have one for each row.
    pub(super) fn of(call: &Expr, columns: &DFSchema) -> Option<Self> {
        let Expr::WindowFunction(call) = call else { return None };
        let WindowFunctionDefinition::AggregateUDF(function) = &call.fun else { return None };
        let statistic = statistic_of(function)?;
        let ([argument], None) = (&call.params.args[..], &call.params.filter) else { return None };
        let frame = &call.params.window_frame;
        let start = Bound::of(&frame.start_bound, frame.units)?;
        let end = Bound::of(&frame.end_bound, frame.units)?;
        let argument = compile(argument, columns).ok()?;
        let aggregate = Self { statistic: statistic.clone(), argument, start, end };
        (aggregate.is_of_partitions() || !statistic.kind().holds_values()).then_some(aggregate)
    }

    fn is_of_partitions(&self) -> bool {
        self.start == Bound::Unbounded && self.end == Bound::Unbounded
    }

    /// A value for each row. `sort_keys` has the columns of `PARTITION BY` and of `ORDER BY`.
    pub(super) fn evaluate(
        &self,
        rows: &RecordBatch,
        partitions: &[Range<usize>],
        sort_keys: &[ArrayRef],
    ) -> Result<ArrayRef> {
        let has_peers = !sort_keys.is_empty() && [self.start, self.end].contains(&Bound::Peer);
        let peers = if has_peers { partition(sort_keys)?.ranges() } else { partitions.to_vec() };
        let mut peers = peers.iter().peekable();
        // Rows that have the same frame share one result.
        let mut frames = Vec::new();
        let mut frame_of_row = Vec::with_capacity(rows.num_rows());
        for partition in partitions {
            while let Some(peers) = peers.next_if(|peers| peers.end <= partition.end) {
                frame_of_row.extend(peers.clone().map(|row| {
                    let frame = self.frame(row, peers, partition);
                    if frames.last() != Some(&frame) {
                        frames.push(frame);
                    }
                    frames.len() as u64 - 1
                }));
            }
        }
        let values = self.argument.evaluate(rows)?.into_array(rows.num_rows())?;
        let results = self.summarise(&values, &frames).map_err(carry)?;
        if frames.len() == rows.num_rows() {
            return Ok(results);
        }
        Ok(take(&results, &UInt64Array::from(frame_of_row), None)?)
    }

    fn frame(&self, row: usize, peers: &Range<usize>, partition: &Range<usize>) -> Range<usize> {
        let start = match self.start {
            Bound::Unbounded => partition.start,
            Bound::Offset(offset) => row.saturating_add_signed(offset),
            Bound::Peer => peers.start,
        };
        let end = match self.end {
            Bound::Unbounded => partition.end,
            Bound::Offset(offset) => (row + 1).saturating_add_signed(offset),
            Bound::Peer => peers.end,
        };
        let start = start.clamp(partition.start, partition.end);
        start..end.clamp(start, partition.end)
    }

    fn summarise(
        &self,
        values: &ArrayRef,
        frames: &[Range<usize>],
    ) -> tallyfold_model::Result<ArrayRef> {
        let states = States::new(self.statistic.kind(), values.data_type())?;
        states.of_frames(values, frames)?.finish(&self.statistic, &Vec::from_iter(0..frames.len()))
    }
}

impl Bound {
    fn of(bound: &WindowFrameBound, units: WindowFrameUnits) -> Option<Self> {
        use WindowFrameBound::{CurrentRow, Following, Preceding};
        let rows = |count: &u64| isize::try_from(*count).ok();
        Some(match (bound, units) {
            _ if bound.is_unbounded() => Self::Unbounded,
            (CurrentRow, WindowFrameUnits::Rows) => Self::Offset(0),
            (CurrentRow, _) => Self::Peer,
            (Preceding(ScalarValue::UInt64(Some(count))), WindowFrameUnits::Rows) => {
                Self::Offset(-rows(count)?)
            }
            (Following(ScalarValue::UInt64(Some(count))), WindowFrameUnits::Rows) => {
                Self::Offset(rows(count)?)
            }
            _ => return None,
        })
    }
}
