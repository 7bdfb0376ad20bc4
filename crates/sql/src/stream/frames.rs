//! Running and moving aggregates, such as `sum(kwh) OVER (PARTITION BY meter ORDER BY ts)`.
//!
//! DataFusion gives an accumulator one row, and asks it for one value, at a time. Here each row of a
//! batch becomes a state, the states are merged into one for each frame, and all frames are finished
//! together. That is several times quicker, and gives the same bits, since the states are exact.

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
    /// `None` unless the call is of a statistic with a small state, over a frame that is counted in
    /// rows or ends at the row's peers. DataFusion is quick enough with a frame of the whole partition.
    pub(super) fn of(call: &Expr, columns: &DFSchema) -> Option<Self> {
        let Expr::WindowFunction(call) = call else { return None };
        let WindowFunctionDefinition::AggregateUDF(function) = &call.fun else { return None };
        let statistic = statistic_of(function).filter(|it| !it.kind().holds_values())?;
        let ([argument], None) = (&call.params.args[..], &call.params.filter) else { return None };
        let frame = &call.params.window_frame;
        let start = Bound::of(&frame.start_bound, frame.units)?;
        let end = Bound::of(&frame.end_bound, frame.units)?;
        let argument = compile(argument, columns).ok()?;
        (end != Bound::Unbounded).then(|| Self {
            statistic: statistic.clone(),
            argument,
            start,
            end,
        })
    }

    /// A value for each row. `sort_keys` has the columns of `PARTITION BY` and of `ORDER BY`.
    pub(super) fn evaluate(
        &self,
        rows: &RecordBatch,
        partitions: &[Range<usize>],
        sort_keys: &[ArrayRef],
    ) -> Result<ArrayRef> {
        let peers = match sort_keys {
            [] => partitions.to_vec(),
            _ => partition(sort_keys)?.ranges(),
        };
        let mut peers = peers.iter().flat_map(|peers| peers.clone().map(move |_| peers));
        // Rows that have the same frame share one result.
        let mut frames = Vec::new();
        let mut frame_of_row = Vec::with_capacity(rows.num_rows());
        for partition in partitions {
            for (row, peers) in partition.clone().zip(&mut peers) {
                let frame = self.frame(row, peers, partition);
                if frames.last() != Some(&frame) {
                    frames.push(frame);
                }
                frame_of_row.push(frames.len() as u64 - 1);
            }
        }
        let values = self.argument.evaluate(rows)?.into_array(rows.num_rows())?;
        let results = self.summarise(&values, &frames).map_err(carry)?;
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

    /// The statistic of each frame. One that extends the frame before it starts from that one's state.
    fn summarise(
        &self,
        values: &ArrayRef,
        frames: &[Range<usize>],
    ) -> tallyfold_model::Result<ArrayRef> {
        let states = |count| -> tallyfold_model::Result<_> {
            let mut states = States::new(self.statistic.kind(), values.data_type())?;
            states.resize(count);
            Ok(states)
        };
        let mut of_rows = states(values.len())?;
        of_rows.add(&Vec::from_iter(0..values.len()), values)?;
        let mut of_frames = states(frames.len())?;
        let mut running = states(1)?;
        let mut covered = 0..0;
        let mut pairs = Vec::new();
        for (at, frame) in frames.iter().enumerate() {
            if frame.start != covered.start || frame.end < covered.end {
                running.resize(0);
                running.resize(1);
                covered = frame.start..frame.start;
            }
            pairs.clear();
            pairs.extend((covered.end..frame.end).map(|row| (row, 0)));
            running.merge(&of_rows, &pairs)?;
            covered.end = frame.end;
            of_frames.merge(&running, &[(0, at)])?;
        }
        of_frames.finish(&self.statistic, &Vec::from_iter(0..frames.len()))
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
