//! Runs one pass of window functions over sorted rows, on all cores.
//!
//! The rows are cut into ranges of whole partitions that fit the cache. If the pass's cost is known, a core
//! merges a range, evaluates the functions, and filters and aggregates their results, all in one step.
//! Any other pass, and a partition that is too large to have in hand, is streamed through a sandbox.

mod joins;
mod passes;

use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyfold_model::Result;
use tallyfold_sql::{Planner, SandboxedPass, WindowFunctions, WindowPass};

pub use self::passes::Windows;
use crate::{
    error::OrModelError,
    fold::{Cells, Grouping, Selected, Selection, batch_of},
    sort::{RowFormat, SortedRows, Sorter},
    stream::Rows,
    tree::Tree,
    tuning::sort::SLICES_PER_RUN,
};

/// Called after each step, for those who wonder if this node is stuck.
pub type NoteProgress = Arc<dyn Fn() + Send + Sync>;

struct Pass {
    sandboxed: SandboxedPass,
    in_node: Option<Arc<InNode>>,
    independent_keys: usize,
}

/// A pass that needs no sandbox.
struct InNode {
    functions: WindowFunctions,
    /// From the functions' results to the output, or to the inputs of the grouping.
    selection: Selection,
    grouping: Option<Grouping>,
}

/// The sorters of a pass's output. Each core takes one for a step, so there are no more than cores.
struct Sorters {
    first: Sorter,
    idle: Mutex<Vec<Sorter>>,
}

impl Pass {
    fn compile(planner: &Planner, pass: &WindowPass, input: &SchemaRef) -> Result<Self> {
        let in_node = WindowFunctions::of_known_cost(pass, input).map(|functions| {
            let grouping = pass.measures.as_ref().map(|it| Grouping::new(&pass.outputs, it));
            let outputs = grouping.as_ref().map_or_else(|| pass.outputs.clone(), Grouping::inputs);
            let selection =
                Selection::compile(planner, &functions.windowed, &pass.filter, &outputs);
            selection.map(|selection| Arc::new(InNode { functions, selection, grouping }))
        });
        Ok(Self {
            sandboxed: SandboxedPass::new(planner.sandboxed(), pass, input)?,
            in_node: in_node.transpose()?,
            independent_keys: pass.independent_keys(),
        })
    }

    /// The pass's output in the order of the second format. Its input has that of the first.
    async fn run(
        &self,
        tree: &Tree,
        sorted: SortedRows,
        [input, output]: &[Arc<RowFormat>; 2],
        note_progress: &NoteProgress,
    ) -> Result<SortedRows> {
        let Some(in_node) = &self.in_node else {
            return self
                .stream(tree, sorted.into_rows(&tree.host, input.clone()), output, note_progress)
                .await;
        };
        let (keys, most_bytes) = (self.independent_keys, SLICES_PER_RUN * tree.config.slice_bytes);
        let split = move || -> Result<_> {
            let sized = sorted
                .split(keys)?
                .into_iter()
                .map(|it| (it.narrow_bytes().unwrap_or(usize::MAX), it));
            Ok(sized.partition::<Vec<_>, _>(|(bytes, _)| *bytes <= most_bytes))
        };
        let (small, large) = tree.host.compute(split).await?;
        let first = Sorter::new(tree, output.clone())?;
        let sorters = Arc::new(Sorters { first, idle: Mutex::default() });
        let largest_bytes = small.iter().map(|(bytes, _)| *bytes).max().unwrap_or(0);
        let (cores, grant) = tree.memory.cores_for(largest_bytes, tree.host.background_width());
        let step = |(bytes, range): (usize, SortedRows)| {
            let (in_node, sorters, schema) =
                (in_node.clone(), sorters.clone(), output.schema.clone());
            tree.shuffle_step(bytes, move || {
                sorters.add(&in_node.apply(range.all_narrow_rows()?, &schema)?)
            })
        };
        let steps = stream::iter(small).map(step).buffer_unordered(cores);
        steps.inspect(|_| note_progress()).try_collect::<()>().await?;
        drop(grant);

        let mut sorter = tree.host.compute(move || sorters.joined()).await?;
        for (_, range) in large {
            let rows = range.into_rows(&tree.host, input.clone());
            sorter = self.through_sandbox(tree, rows, sorter, note_progress).await?;
        }
        sorter.finish(|| note_progress()).await
    }

    /// The same for rows that come from elsewhere, all through a sandbox.
    async fn stream(
        &self,
        tree: &Tree,
        sorted: Rows,
        output: &Arc<RowFormat>,
        note_progress: &NoteProgress,
    ) -> Result<SortedRows> {
        let sorter = Sorter::new(tree, output.clone())?;
        self.through_sandbox(tree, sorted, sorter, note_progress)
            .await?
            .finish(|| note_progress())
            .await
    }

    async fn through_sandbox(
        &self,
        tree: &Tree,
        sorted: Rows,
        mut sorter: Sorter,
        note_progress: &NoteProgress,
    ) -> Result<Sorter> {
        let note_input = note_progress.clone();
        let mut output =
            self.sandboxed.run(sorted.inspect_ok(move |_| note_input()).boxed()).await?;
        while let Some(rows) = output.try_next().await? {
            sorter = tree.host.compute(move || sorter.add(&rows).map(|()| sorter)).await?;
            note_progress();
        }
        Ok(sorter)
    }
}

impl InNode {
    /// The output for some whole partitions.
    fn apply(&self, rows: RecordBatch, output: &SchemaRef) -> Result<RecordBatch> {
        if rows.num_rows() == 0 {
            return Ok(RecordBatch::new_empty(output.clone()));
        }
        let windowed = self.functions.apply(rows)?.project(&self.selection.reads).or_model()?;
        let Selected { columns, rows } = self.selection.apply(&windowed)?;
        let Some(grouping) = &self.grouping else { return batch_of(output, columns, rows) };
        let mut cells = Cells::new(&grouping.cell_types(&self.selection.types), |_| false)?;
        cells.add(&columns, &[])?;
        finished(&cells, grouping, output)
    }
}

/// The keys and the statistics of some groups.
fn finished(cells: &Cells, grouping: &Grouping, output: &SchemaRef) -> Result<RecordBatch> {
    let (mut columns, groups) = (cells.keys().all()?, Vec::from_iter(0..cells.keys().len()));
    // A grouping without keys has a constant one, which is no part of the output.
    columns.truncate(output.fields().len() - grouping.statistics.len());
    for (statistic, state) in &grouping.statistics {
        columns.push(cells.states()[*state].summaries().finish(statistic, &groups)?);
    }
    batch_of(output, columns, groups.len())
}

impl Sorters {
    fn add(&self, rows: &RecordBatch) -> Result<()> {
        let idle = self.idle.lock().pop();
        let mut sorter = idle.map_or_else(|| self.first.fork(), Ok)?;
        sorter.add(rows).map(|()| self.idle.lock().push(sorter))
    }

    fn joined(&self) -> Result<Sorter> {
        let mut all = self.first.fork()?;
        self.idle.lock().drain(..).try_for_each(|sorter| all.absorb(sorter)).map(|()| all)
    }
}
