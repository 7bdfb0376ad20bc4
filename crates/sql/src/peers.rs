//! Keeps the rows that tie in a window's order in one batch, where DataFusion needs that.
//!
//! Its operator that works row by row takes a `RANGE` that ends at `n PRECEDING` to need no later
//! row. But that of a NULL, a NaN, an infinity or a very large double has all the row's peers.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, RecordBatch},
    compute::{concat_batches, partition},
};
use datafusion::{
    error::Result,
    logical_expr::{WindowFrameBound, WindowFrameUnits},
    physical_expr::PhysicalExpr,
    physical_plan::WindowExpr,
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};

type Batches = BoxStream<'static, Result<RecordBatch>>;

/// The expressions on which peers agree, or none if these calls can do with any batches.
pub(crate) fn keys_for(calls: &[Arc<dyn WindowExpr>]) -> Vec<Arc<dyn PhysicalExpr>> {
    let ends_early = |call: &&Arc<dyn WindowExpr>| {
        let frame = call.get_window_frame();
        frame.units == WindowFrameUnits::Range
            && matches!(frame.end_bound, WindowFrameBound::Preceding(_))
    };
    calls.iter().find(ends_early).map_or(Vec::new(), |call| {
        let order = call.order_by().iter().map(|key| &key.expr);
        call.partition_by().iter().chain(order).cloned().collect()
    })
}

/// The same rows, in batches that end only where these keys change.
pub(crate) fn kept_together(sorted: Batches, keys: Vec<Arc<dyn PhysicalExpr>>) -> Batches {
    if keys.is_empty() {
        return sorted;
    }
    let start = (sorted.fuse(), Vec::<RecordBatch>::new(), keys);
    let batches = stream::try_unfold(start, async |(mut rest, mut held, keys)| {
        let keys_of = |rows: &RecordBatch| {
            keys.iter().map(|key| key.evaluate(rows)?.into_array(rows.num_rows())).collect()
        };
        let mut next = Vec::new();
        while let Some(batch) = rest.try_next().await? {
            if let Some(start) = last_start(keys_of, held.last(), &batch)? {
                held.push(batch.slice(0, start));
                next.push(batch.slice(start, batch.num_rows() - start));
                break;
            }
            held.extend((batch.num_rows() > 0).then_some(batch));
        }
        let Some(first) = held.first() else { return Ok(None) };
        Ok(Some((concat_batches(first.schema_ref(), &held)?, (rest, next, keys))))
    });
    batches.boxed()
}

/// The last row of a batch whose keys differ from those of the row before it.
pub(crate) fn last_start(
    keys_of: impl Fn(&RecordBatch) -> Result<Vec<ArrayRef>>,
    before: Option<&RecordBatch>,
    rows: &RecordBatch,
) -> Result<Option<usize>> {
    let keys = keys_of(rows)?;
    if keys.is_empty() || rows.num_rows() == 0 {
        return Ok(None);
    }
    let start = partition(&keys)?.ranges().last().map_or(0, |last| last.start);
    let Some(before) = before.filter(|_| start == 0) else {
        return Ok((start > 0).then_some(start));
    };
    let ends = [before.slice(before.num_rows() - 1, 1), rows.slice(0, 1)];
    let ends = keys_of(&concat_batches(rows.schema_ref(), &ends)?)?;
    Ok((partition(&ends)?.len() > 1).then_some(0))
}
