//! A streamed fragment, compiled, and the part of its work that workers and gateways both do.

use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::Schema};
use futures::stream::BoxStream;
use tallyfold_codec::{Best, Expression};
use tallyfold_model::{Result, TableSpec};
use tallyfold_sql::{Planner, RankFunction, RowStream};

use crate::{
    fold::{BestSoFar, RowLayout, Selection, best, expression, identifying_column},
    sort::{Page, RowFormat, SortedRows},
    tree::Tree,
    windows::{NoteProgress, Pass},
};

/// A fragment's result. Dropping it ends its work on every node.
pub type Rows = BoxStream<'static, Result<RecordBatch>>;
pub type Pages = BoxStream<'static, Result<Page>>;

pub struct StreamPlan {
    /// That of the table's rows, and then that of each pass's output. Each is sorted for its reader.
    formats: Vec<Arc<RowFormat>>,
    passes: Vec<Pass>,
    /// The columns of the first format one by one, for tiles.
    pub columns: RowLayout,
    /// The table's columns that every pass partitions by, each with its position in the first format.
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
        selection: &Selection,
    ) -> Result<Self> {
        let mut formats = Vec::new();
        let mut passes = Vec::new();
        for (at, schema) in stream.schemas(rows)?.into_iter().enumerate() {
            formats.push(Arc::new(match stream.passes.get(at) {
                Some(pass) => {
                    passes.push(Pass::compile(planner, pass, &schema)?);
                    RowFormat::new(schema, &pass.order, None)?
                }
                None => RowFormat::new(schema, &stream.order, stream.top)?,
            }));
        }
        let stored = |&at: &usize| Some((identifying_column(&stream.columns[at], spec)?, at));
        let columns = stream.columns.iter().map(|column| expression(planner, rows, column));
        Ok(Self {
            columns: RowLayout::new(&columns.collect::<Result<Vec<_>>>()?, selection),
            formats,
            passes,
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
        !self.passes.is_empty()
    }

    pub fn input(&self) -> &Arc<RowFormat> {
        &self.formats[0]
    }

    /// Without windows it is the same as the input.
    pub fn output(&self) -> &Arc<RowFormat> {
        &self.formats[self.passes.len()]
    }

    /// Runs every window pass. `sorted` has all the rows of some keys, in the order of the input.
    ///
    /// Each pass's output is sorted in full before it is read. So a sandbox is never kept by a slow
    /// client, and two replicas give the same sequence, however they have cut their rows into ranges.
    pub async fn run_windows(
        &self,
        tree: &Tree,
        sorted: SortedRows,
        note_progress: NoteProgress,
    ) -> Result<SortedRows> {
        self.run_passes_from(0, tree, sorted, note_progress).await
    }

    /// The same for rows that come from other nodes.
    pub async fn stream_windows(&self, tree: &Tree, sorted: Rows) -> Result<SortedRows> {
        let unwatched: NoteProgress = Arc::new(|| ());
        let sorted = self.passes[0].stream(tree, sorted, &self.formats[1], &unwatched).await?;
        self.run_passes_from(1, tree, sorted, unwatched).await
    }

    async fn run_passes_from(
        &self,
        first: usize,
        tree: &Tree,
        mut sorted: SortedRows,
        note_progress: NoteProgress,
    ) -> Result<SortedRows> {
        for at in first..self.passes.len() {
            let formats = [at, at + 1].map(|it| self.formats[it].clone());
            sorted = self.passes[at].run(tree, sorted, &formats, &note_progress).await?;
        }
        Ok(sorted)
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
