//! A streamed fragment, compiled.

use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::Schema};
use futures::stream::BoxStream;
use tallyfold_codec::{Best, Expression};
use tallyfold_model::{Result, TableSpec};
use tallyfold_sql::{Planner, RankFunction, RowStream};

use crate::{
    fold::{BestSoFar, RowLayout, Selection, best, expression, identifying_column},
    sort::{Page, RowFormat},
    windows::Windows,
};

/// A fragment's result. Dropping it ends its work on every node.
pub type Rows = BoxStream<'static, Result<RecordBatch>>;
pub type Pages = BoxStream<'static, Result<Page>>;

pub struct StreamPlan {
    pub windows: Windows,
    /// What gives the columns of the input, if a row may give them several times.
    pub joins: Option<Arc<Selection>>,
    /// The columns of the input one by one, for tiles.
    pub columns: RowLayout,
    /// The table's columns that every pass partitions by, each with its position in the input.
    pub partition_columns: Vec<(usize, usize)>,
    /// Whether the rows of all partitions must be merged in order.
    pub is_ordered: bool,
    /// Whether each row is a part of one that was confirmed, and so must be sent whatever its size.
    pub is_as_stored: bool,
    /// If only the first rows of each key are wanted, and a column of the table ranks them first: the
    /// keys, and the rows of each that may be wanted.
    pub best: Option<(Vec<Expression>, Best)>,
}

impl StreamPlan {
    pub fn compile(
        planner: &Planner,
        spec: &TableSpec,
        rows: &Schema,
        stream: &RowStream,
        selection: &Arc<Selection>,
    ) -> Result<Self> {
        let stored = |&at: &usize| Some((identifying_column(&stream.columns[at], spec)?, at));
        let columns = stream.columns.iter().map(|column| expression(planner, rows, column));
        Ok(Self {
            columns: RowLayout::new(&columns.collect::<Result<Vec<_>>>()?, selection),
            windows: Windows::compile(planner, rows, stream)?,
            joins: selection.makes_pairs().then(|| selection.clone()),
            partition_columns: stream.partition_columns.iter().filter_map(stored).collect(),
            is_ordered: !stream.order.is_empty() || stream.top.is_some(),
            is_as_stored: stream.is_as_stored(),
            best: best_rows(planner, rows, stream)?,
        })
    }

    /// An empty record of the best row of each key, if that can spare a scan some rows.
    pub fn best_so_far(&self) -> Result<Option<BestSoFar>> {
        let Some((keys, best)) = &self.best else { return Ok(None) };
        BestSoFar::new(keys, &self.input().key_types(keys.len()), *best)
    }

    pub fn has_windows(&self) -> bool {
        !self.windows.is_empty()
    }

    pub fn input(&self) -> &Arc<RowFormat> {
        self.windows.input()
    }

    /// Without windows it is the same as the input.
    pub fn output(&self) -> &Arc<RowFormat> {
        self.windows.output()
    }
}

fn best_rows(
    planner: &Planner,
    rows: &Schema,
    stream: &RowStream,
) -> Result<Option<(Vec<Expression>, Best)>> {
    let top = stream.top.filter(|top| stream.passes.is_empty() && top.limit > 0);
    // A dense rank counts values, of which any number of rows may have the same.
    let Some(top) = top.filter(|top| top.limit == 1 || top.ranking != RankFunction::DenseRank)
    else {
        return Ok(None);
    };
    let (keys, order) = stream.order.split_at(top.keys);
    let best = order.first().and_then(|&(at, by)| best(rows, &stream.columns[at], by, top.limit));
    let Some(best) = best else { return Ok(None) };
    let keys = keys.iter().map(|&(at, _)| expression(planner, rows, &stream.columns[at]));
    Ok(Some((keys.collect::<Result<_>>()?, best)))
}
