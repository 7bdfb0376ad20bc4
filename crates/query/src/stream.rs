//! A streamed fragment, compiled, and the part of its work that workers and gateways both do.

use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::Schema};
use futures::{TryStreamExt, stream::BoxStream};
use tallyfold_codec::{Best, Expression};
use tallyfold_model::{Result, TableSpec};
use tallyfold_sql::{Planner, RankFunction, RowStream, SandboxedPass};

use crate::{
    fold::{best, expression, identifying_column},
    sort::{Page, RowFormat, SortedRows, Sorter},
    tree::Tree,
};

/// A fragment's result. Dropping it ends its work on every node.
pub type Rows = BoxStream<'static, Result<RecordBatch>>;
pub type Pages = BoxStream<'static, Result<Page>>;

pub struct StreamPlan {
    /// That of the table's rows, and then that of each pass's output. Each is sorted for its reader.
    formats: Vec<Arc<RowFormat>>,
    passes: Vec<SandboxedPass>,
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
    ) -> Result<Self> {
        let mut formats = Vec::new();
        let mut passes = Vec::new();
        for (at, schema) in stream.schemas(rows)?.into_iter().enumerate() {
            formats.push(Arc::new(match stream.passes.get(at) {
                Some(pass) => {
                    passes.push(SandboxedPass::new(planner.sandboxed(), pass, &schema)?);
                    RowFormat::new(schema, &pass.order, None)?
                }
                None => RowFormat::new(schema, &stream.order, stream.top)?,
            }));
        }
        let stored = |&at: &usize| Some((identifying_column(&stream.columns[at], spec)?, at));
        Ok(Self {
            formats,
            passes,
            partition_columns: stream.partition_columns.iter().filter_map(stored).collect(),
            is_ordered: !stream.order.is_empty() || stream.top.is_some(),
            is_as_stored: stream.is_as_stored(),
            best: best_rows(planner, rows, stream)?,
        })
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
    /// client, and two replicas give the same sequence, in whatever order DataFusion gave its groups.
    pub async fn run_windows(
        &self,
        tree: &Tree,
        mut sorted: Rows,
        note_progress: impl Fn() + Clone + Send + Sync + 'static,
    ) -> Result<SortedRows> {
        let mut passes = self.passes.iter().zip(&self.formats[1..]).peekable();
        loop {
            let (pass, format) = passes.next().expect("a stream with windows has a pass");
            let note_input = note_progress.clone();
            let mut output = pass.run(Box::pin(sorted.inspect_ok(move |_| note_input()))).await?;
            let mut sorter = Sorter::new(tree, format.clone())?;
            while let Some(rows) = output.try_next().await? {
                sorter = tree.host.compute(move || sorter.add(&rows).map(|()| sorter)).await?;
                note_progress();
            }
            drop(output);
            let output = sorter.finish(note_progress.clone()).await?;
            if passes.peek().is_none() {
                return Ok(output);
            }
            sorted = output.into_rows(&tree.host, format.clone());
        }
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
