//! Runs one pass of window functions over sorted rows, on all cores.
//!
//! The rows are cut into ranges of whole partitions that fit the cache. If the pass's cost is known, a core
//! merges a range, evaluates the functions, and filters and aggregates their results, all in one step.
//! Groups that span partitions are kept from range to range, in a table for each core.
//! Any other pass, and a partition that is too large to have in hand, is streamed through a sandbox.

use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyfold_model::{Code, Result};
use tallyfold_sql::{Planner, SandboxedPass, WindowFunctions, WindowPass};

use crate::{
    error::OrModelError,
    fold::{Cells, Grouping, Selected, Selection, batch_of},
    memory::{Grant, too_many_groups},
    sort::{RowFormat, SortedRows, Sorter},
    stream::Rows,
    tree::Tree,
    tuning::sort::{SLICES_PER_RUN, STEP_BYTES},
};

/// Called after each step, for those who wonder if this node is stuck.
pub type NoteProgress = Arc<dyn Fn() + Send + Sync>;

pub struct Pass {
    sandboxed: SandboxedPass,
    in_node: Option<Arc<InNode>>,
    partition_keys: usize,
    independent_keys: usize,
}

/// A pass that needs no sandbox.
struct InNode {
    functions: WindowFunctions,
    /// From the functions' results to the output, or to the inputs of the grouping.
    selection: Selection,
    grouping: Option<Grouping>,
}

/// Ranges of sorted rows, each with its size.
type Ranges = Vec<(usize, SortedRows)>;

impl Pass {
    pub fn compile(planner: &Planner, pass: &WindowPass, input: &SchemaRef) -> Result<Self> {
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
            partition_keys: pass.partition_keys().len(),
            independent_keys: pass.independent_keys(),
        })
    }

    /// The pass's output in the order of the second format. Its input has that of the first.
    pub async fn run(
        &self,
        tree: &Tree,
        sorted: SortedRows,
        [input, output]: &[Arc<RowFormat>; 2],
        note_progress: &NoteProgress,
    ) -> Result<SortedRows> {
        let mut sorter = Sorter::new(tree, output.clone())?;
        let rest = match &self.in_node {
            None => vec![sorted],
            Some(in_node) => match self.groups(tree, in_node, &sorted, note_progress).await? {
                Some(cells) => {
                    let (in_node, schema) = (in_node.clone(), output.schema.clone());
                    let add =
                        move || sorter.add(&in_node.finish(&cells, &schema)?).map(|()| sorter);
                    sorter = tree.host.compute(add).await?;
                    Vec::new()
                }
                None => {
                    let (small, large) = ranges(tree, sorted, self.independent_keys).await?;
                    sorter = in_node.rows(tree, small, sorter, output, note_progress).await?;
                    large.into_iter().map(|(_, range)| range).collect()
                }
            },
        };
        for range in rest {
            let rows = range.into_rows(&tree.host, input.clone());
            sorter = self.through_sandbox(tree, rows, sorter, note_progress).await?;
        }
        sorter.finish(|| note_progress()).await
    }

    /// All its groups, if they span partitions. It is `None` as well if they, or any partition, take too much memory.
    async fn groups(
        &self,
        tree: &Tree,
        in_node: &Arc<InNode>,
        sorted: &SortedRows,
        note_progress: &NoteProgress,
    ) -> Result<Option<Cells>> {
        let spans = self.independent_keys == 0 && self.partition_keys > 0;
        let Some(sorted) = spans.then(|| sorted.try_clone()).flatten() else { return Ok(None) };
        let (small, large) = ranges(tree, sorted, self.partition_keys).await?;
        if !large.is_empty() {
            return Ok(None);
        }
        let (own, memory, most_bytes) =
            (in_node.clone(), tree.memory.clone(), tree.config.slice_bytes);
        let add = move |table: Option<(Cells, Grant)>, rows| {
            let (mut cells, grant) =
                table.map_or_else(|| own.no_groups().map(|it| (it, memory.grant())), Ok)?;
            cells.add(&own.select(rows)?.columns, &[])?;
            let fits =
                cells.heap_bytes() <= most_bytes && grant.resize_modestly(cells.heap_bytes());
            fits.then_some((cells, grant)).ok_or_else(too_many_groups)
        };
        let tables = match on_all_cores(tree, small, note_progress, add).await {
            Err(error) if error.code == Code::TooLarge => return Ok(None),
            tables => tables?,
        };
        let mut all = in_node.no_groups()?;
        for (cells, _grant) in tables {
            all = tree.host.compute(move || all.absorb(cells).map(|()| all)).await?;
        }
        Ok(Some(all))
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

/// Ranges that keep rows together by so many sort keys: those that a core may have in hand, and the others.
async fn ranges(tree: &Tree, sorted: SortedRows, keys: usize) -> Result<(Ranges, Ranges)> {
    let most_bytes = SLICES_PER_RUN * tree.config.slice_bytes;
    let ranges = tree.host.compute(move || sorted.split(keys)).await?.into_iter();
    let sized = ranges.map(|it| (it.narrow_bytes().unwrap_or(usize::MAX), it));
    Ok(sized.partition(|(bytes, _)| *bytes <= most_bytes))
}

/// Folds the rows of some ranges into accumulators. Each core takes one for a step, so there are no more than cores.
async fn on_all_cores<T: Send + 'static>(
    tree: &Tree,
    ranges: Ranges,
    note_progress: &NoteProgress,
    add: impl Fn(Option<T>, RecordBatch) -> Result<T> + Send + Sync + 'static,
) -> Result<Vec<T>> {
    let largest_bytes = ranges.iter().map(|(bytes, _)| *bytes).max().unwrap_or(0);
    let (cores, _grant) = tree.memory.cores_for(largest_bytes, tree.host.background_width());
    let (idle, add) = (Arc::new(Mutex::new(Vec::new())), Arc::new(add));
    let step = |ranges: Ranges| {
        let (idle, add) = (idle.clone(), add.clone());
        tree.shuffle_step(ranges.iter().map(|(bytes, _)| bytes).sum(), move || -> Result<()> {
            let mut own = idle.lock().pop();
            for (_, range) in ranges {
                let rows = range.all_narrow_rows()?;
                if rows.num_rows() > 0 {
                    own = Some(add(own, rows)?);
                }
            }
            idle.lock().extend(own);
            Ok(())
        })
    };
    let steps = stream::iter(in_steps(ranges, cores)).map(step).buffer_unordered(cores);
    steps.inspect(|_| note_progress()).try_collect::<()>().await?;
    Ok(std::mem::take(&mut idle.lock()))
}

/// Puts ranges, each with its size, together into enough steps for so many cores.
fn in_steps<T>(ranges: Vec<(usize, T)>, cores: usize) -> Vec<Vec<(usize, T)>> {
    let step_bytes = STEP_BYTES.min(ranges.iter().map(|(bytes, _)| bytes).sum::<usize>() / cores);
    let (mut steps, mut last_bytes) = (Vec::<Vec<_>>::new(), 0);
    for range in ranges {
        last_bytes += range.0;
        match steps.last_mut().filter(|_| last_bytes <= step_bytes) {
            Some(step) => step.push(range),
            None => last_bytes = steps.push_mut(vec![range])[0].0,
        }
    }
    steps
}

impl InNode {
    /// Adds the output of some ranges to a sorter. No group may span two of them.
    async fn rows(
        self: &Arc<Self>,
        tree: &Tree,
        ranges: Ranges,
        mut sorter: Sorter,
        output: &RowFormat,
        note_progress: &NoteProgress,
    ) -> Result<Sorter> {
        let (own, first, schema) = (self.clone(), sorter.fork()?, output.schema.clone());
        let add = move |sorter: Option<Sorter>, rows| {
            let mut sorter = sorter.map_or_else(|| first.fork(), Ok)?;
            sorter.add(&own.apply(rows, &schema)?).map(|()| sorter)
        };
        let forks = on_all_cores(tree, ranges, note_progress, add).await?;
        let join = move || forks.into_iter().try_for_each(|it| sorter.absorb(it)).map(|()| sorter);
        tree.host.compute(join).await
    }

    /// The output for some whole partitions.
    fn apply(&self, rows: RecordBatch, output: &SchemaRef) -> Result<RecordBatch> {
        let Selected { columns, rows } = self.select(rows)?;
        if self.grouping.is_none() {
            return batch_of(output, columns, rows);
        }
        let mut cells = self.no_groups()?;
        cells.add(&columns, &[])?;
        self.finish(&cells, output)
    }

    fn select(&self, rows: RecordBatch) -> Result<Selected> {
        self.selection
            .apply(&self.functions.apply(rows)?.project(&self.selection.reads).or_model()?)
    }

    fn grouping(&self) -> &Grouping {
        self.grouping.as_ref().expect("the pass makes groups")
    }

    fn no_groups(&self) -> Result<Cells> {
        Cells::new(&self.grouping().cell_types(&self.selection.types), |_| false)
    }

    fn finish(&self, cells: &Cells, output: &SchemaRef) -> Result<RecordBatch> {
        let statistics = &self.grouping().statistics;
        let (mut columns, groups) = (cells.keys().all()?, Vec::from_iter(0..cells.keys().len()));
        // A grouping without keys has a constant one, which is no part of the output.
        columns.truncate(output.fields().len() - statistics.len());
        for (statistic, state) in statistics {
            columns.push(cells.states()[*state].summaries().finish(statistic, &groups)?);
        }
        batch_of(output, columns, groups.len())
    }
}
