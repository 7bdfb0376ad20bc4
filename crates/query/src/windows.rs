//! Runs one pass of window functions over sorted rows, on all cores.
//!
//! The rows are cut into ranges of whole partitions that fit the cache. If the pass's cost is known, a core
//! merges a range, evaluates the functions, and filters and aggregates their results, all in one step.
//! Groups that span partitions are kept in a table for each core, and merged at the end. If they do not fit, the
//! functions' results are sorted by the groups' keys, and grouped range by range.
//! Any other pass, and a partition that is too large to have in hand, is streamed through a sandbox.

mod joins;
mod passes;

use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Result};
use tallyfold_sql::{Planner, SandboxedPass, WindowFunctions, WindowPass};

use self::joins::Joins;
pub use self::passes::Windows;
use crate::{
    fold::{BatchFold, Cells},
    memory::{Grant, too_many_groups},
    sort::{RowFormat, SortedRows, Sorter},
    stream::Rows,
    tree::Tree,
    tuning::sort::{SLICES_PER_RUN, WINDOW_ROWS},
};

/// Called after each step, for those who wonder if this node is stuck.
pub type NoteProgress = Arc<dyn Fn() + Send + Sync>;

struct Pass {
    sandboxed: SandboxedPass,
    in_node: Option<Arc<InNode>>,
    independent_keys: usize,
    /// Given if it needs no sandbox, and has groups with keys that span partitions.
    by_sorting: Option<Box<BySorting>>,
}

/// A pass in two steps, of which the second has no limit on its groups.
struct BySorting {
    functions: Pass,
    windowed: Arc<RowFormat>,
    grouping: Arc<Joins>,
}

impl BySorting {
    fn compile(planner: &Planner, pass: &WindowPass, input: &SchemaRef) -> Result<Box<Self>> {
        let functions = pass.only_functions(input);
        let windowed = functions.output_schema(input)?;
        Ok(Box::new(Self {
            functions: Pass::compile(planner, &functions, input)?,
            grouping: Joins::compile(planner, pass, &functions, &windowed)?.into(),
            windowed: RowFormat::new(windowed, &pass.order, None)?.into(),
        }))
    }

    async fn run(
        &self,
        tree: &Tree,
        sorted: SortedRows,
        [input, output]: [&Arc<RowFormat>; 2],
        note_progress: &NoteProgress,
    ) -> Result<SortedRows> {
        let rows =
            self.functions.in_ranges(tree, sorted, [input, &self.windowed], note_progress).await?;
        self.grouping.run_by_sorting(tree, rows, [&self.windowed, output], note_progress).await
    }
}

/// A pass that needs no sandbox.
struct InNode {
    functions: WindowFunctions,
    following: BatchFold,
    /// How many of the first sort keys make a partition.
    partition_keys: usize,
    /// Whether a group may have rows of several partitions.
    has_spanning_groups: bool,
}

/// The sorters of a pass's output. Each core takes one for a step, so there are no more than cores.
struct Sorters {
    first: Sorter,
    idle: Mutex<Vec<Sorter>>,
}

impl Pass {
    fn compile(planner: &Planner, pass: &WindowPass, input: &SchemaRef) -> Result<Self> {
        let in_node = WindowFunctions::of_known_cost(pass, input).map(|functions| {
            let (outputs, output) =
                ((&pass.outputs[..], pass.measures.as_deref()), pass.output_schema(input)?);
            let following =
                BatchFold::compile(planner, &functions.windowed, &pass.filter, outputs, output)?;
            let partition_keys = pass.partition_keys().len();
            let has_spanning_groups = pass.independent_keys() < partition_keys;
            Result::<_>::Ok(Arc::new(InNode {
                functions,
                following,
                partition_keys,
                has_spanning_groups,
            }))
        });
        let in_node = in_node.transpose()?;
        let may_outgrow =
            in_node.as_ref().is_some_and(|it| it.has_spanning_groups) && !pass.outputs.is_empty();
        Ok(Self {
            sandboxed: SandboxedPass::new(planner.sandboxed(), pass, input)?,
            by_sorting: may_outgrow
                .then(|| BySorting::compile(planner, pass, input))
                .transpose()?,
            in_node,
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
        if let Some(in_node) = self.in_node.as_ref().filter(|it| it.has_spanning_groups)
            && let Some(copy) = sorted.copy()
        {
            match (
                in_node.spanning_groups(tree, copy, input, note_progress).await,
                &self.by_sorting,
            ) {
                (Ok(Some(groups)), _) => {
                    let (mut sorter, in_node) =
                        (Sorter::new(tree, output.clone())?, in_node.clone());
                    let add = move || {
                        let (cells, _held) = groups;
                        sorter.add(&in_node.following.finished(&cells)?).map(|()| sorter)
                    };
                    return tree.host.compute(add).await?.finish(|| note_progress()).await;
                }
                (Err(error), _) if error.code != Code::TooLarge => return Err(error),
                (Err(_), Some(steps)) => {
                    return Box::pin(steps.run(tree, sorted, [input, output], note_progress)).await;
                }
                (Ok(None), _) | (Err(_), None) => {}
            }
        }
        self.in_ranges(tree, sorted, [input, output], note_progress).await
    }

    /// The same by ranges of rows that have no bearing on each other.
    async fn in_ranges(
        &self,
        tree: &Tree,
        sorted: SortedRows,
        [input, output]: [&Arc<RowFormat>; 2],
        note_progress: &NoteProgress,
    ) -> Result<SortedRows> {
        let Some(in_node) = &self.in_node else {
            return self
                .stream(tree, sorted.into_rows(&tree.host, input.clone()), output, note_progress)
                .await;
        };
        let (small, large) = ranges_of(tree, sorted, self.independent_keys).await?;
        let first = Sorter::new(tree, output.clone())?;
        let sorters = Arc::new(Sorters { first, idle: Mutex::default() });
        let (in_node, format, shared) = (in_node.clone(), input.clone(), sorters.clone());
        let step = move |rows| in_node.apply(rows, &format, &mut |output| shared.add(&output));
        on_all_cores(tree, small, step, note_progress).await?;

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

/// Ranges of rows, each with about what it takes.
type Ranges = Vec<(usize, SortedRows)>;

/// Cuts rows where their first so many sort keys change, into the ranges that a core can have in hand and the others.
async fn ranges_of(tree: &Tree, sorted: SortedRows, keys: usize) -> Result<(Ranges, Ranges)> {
    let most_bytes = SLICES_PER_RUN * tree.config.slice_bytes;
    let split = move || {
        let sized =
            sorted.split(keys)?.into_iter().map(|it| (it.narrow_bytes().unwrap_or(usize::MAX), it));
        Ok(sized.partition(|(bytes, _)| *bytes <= most_bytes))
    };
    tree.host.compute(split).await
}

/// Gives the coded rows of each range to a step.
async fn on_all_cores(
    tree: &Tree,
    ranges: Ranges,
    step: impl Fn(RecordBatch) -> Result<()> + Send + Sync + 'static,
    note_progress: &NoteProgress,
) -> Result<()> {
    let largest_bytes = ranges.iter().map(|(bytes, _)| *bytes).max().unwrap_or(0);
    let (cores, _grant) = tree.memory.cores_for(largest_bytes, tree.host.background_width());
    let step = Arc::new(step);
    let step = |(bytes, range): (usize, SortedRows)| {
        let step = step.clone();
        tree.shuffle_step(bytes, move || step(range.all_narrow_rows()?))
    };
    let steps = stream::iter(ranges).map(step).buffer_unordered(cores);
    steps.inspect(|_| note_progress()).try_collect().await
}

impl InNode {
    /// Hands on the output for some whole partitions, which are all that its groups have.
    fn apply(
        &self,
        rows: RecordBatch,
        format: &RowFormat,
        take: &mut dyn FnMut(RecordBatch) -> Result<()>,
    ) -> Result<()> {
        let Some(mut cells) = self.following.no_groups()? else {
            return self.each_piece(rows, format, &mut |piece| take(self.following.apply(&piece)?));
        };
        self.each_piece(rows, format, &mut |piece| self.following.add(&mut cells, &piece))?;
        take(self.following.finished(&cells)?)
    }

    /// Hands on whole partitions with the functions' results, a few at a time.
    fn each_piece(
        &self,
        mut rows: RecordBatch,
        format: &RowFormat,
        take: &mut dyn FnMut(RecordBatch) -> Result<()>,
    ) -> Result<()> {
        while rows.num_rows() > 0 {
            let piece = format.take_keys(&mut rows, self.partition_keys, WINDOW_ROWS)?;
            take(self.functions.apply(format.spelled_out(&piece)?)?)?;
        }
        Ok(())
    }

    /// All the groups with their memory, unless a partition is too large to have in hand. It fails if they are.
    async fn spanning_groups(
        self: &Arc<Self>,
        tree: &Tree,
        sorted: SortedRows,
        format: &Arc<RowFormat>,
        note_progress: &NoteProgress,
    ) -> Result<Option<(Cells, Grant)>> {
        let (small, large) = ranges_of(tree, sorted, self.partition_keys).await?;
        if !large.is_empty() {
            return Ok(None);
        }
        let idle = Arc::new(Mutex::new(Vec::<(Cells, Grant)>::new()));
        let (own, format, tables, memory) =
            (self.clone(), format.clone(), idle.clone(), tree.memory.clone());
        let step = move |rows| {
            let table = tables.lock().pop();
            let empty = || {
                Ok::<_, Error>((
                    own.following.no_groups()?.ok_or_else(Error::met_a_bug)?,
                    memory.grant(),
                ))
            };
            let (mut cells, grant) = table.map_or_else(empty, Ok)?;
            own.each_piece(rows, &format, &mut |piece| {
                own.following.add(&mut cells, &piece)?;
                grant.resize_modestly(cells.heap_bytes()).then_some(()).ok_or_else(too_many_groups)
            })?;
            tables.lock().push((cells, grant));
            Ok(())
        };
        let merge = move || {
            let mut tables = std::mem::take(&mut *idle.lock()).into_iter();
            let Some((mut all, grant)) = tables.next() else { return Ok::<_, Error>(None) };
            for (cells, _held) in tables {
                all.absorb(cells).and_then(|()| grant.resize(all.heap_bytes()))?;
            }
            Ok(Some((all, grant)))
        };
        on_all_cores(tree, small, step, note_progress).await?;
        tree.host.compute(merge).await
    }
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
