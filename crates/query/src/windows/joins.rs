//! Joins the results of window functions to the sides that this node holds, and aggregates the pairs.
//!
//! Ranges of whole partitions are joined side by side. Their groups are finished with them if the keys include
//! those of the partitions, and are otherwise merged. If they are too many for that, the pairs are sorted by their
//! keys, and then grouped range by range.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, RecordBatch},
    compute::SortOptions,
    datatypes::{Field, Schema, SchemaRef},
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyfold_model::{Code, Result};
use tallyfold_sql::{HashJoins, Planner, WindowPass};

use super::{NoteProgress, Sorters};
use crate::{
    fold::{Cells, Grouping, batch_of},
    memory::Grant,
    sort::{RowFormat, SortedRows, Sorter},
    tree::Tree,
    tuning::stream::PAGE_BYTES,
};

/// What follows the functions of a pass.
pub struct Joins {
    joins: HashJoins,
    grouping: Option<Grouping>,
    /// How many of the first sort keys make a partition.
    partition_keys: usize,
    /// Whether each group lies within one partition.
    keeps_groups_apart: bool,
}

/// What is done with some sorted rows.
#[derive(Clone, Copy, PartialEq)]
enum Task {
    /// They are joined, and the pairs are grouped if the pass says so.
    All,
    Join,
    /// They are pairs, in the order of their groups.
    Group,
}

/// Some groups, and the memory that they take.
type Groups = Option<(Cells, Grant)>;

impl Joins {
    /// `functions` is the pass without what follows them, and gives `windowed`.
    pub fn compile(
        planner: &Planner,
        pass: &WindowPass,
        functions: &WindowPass,
        windowed: &SchemaRef,
    ) -> Result<Self> {
        let grouping = pass.measures.as_ref().map(|it| Grouping::new(&pass.outputs, it));
        let outputs = grouping.as_ref().map_or_else(|| pass.outputs.clone(), Grouping::inputs);
        let partition_keys = functions.independent_keys();
        Ok(Self {
            joins: HashJoins::compile(planner, windowed, &pass.filter, &outputs)?,
            grouping,
            partition_keys,
            keeps_groups_apart: partition_keys > 0 && pass.independent_keys() == partition_keys,
        })
    }

    /// The pass's output in the order of the second format. Its input has that of the first.
    pub async fn run(
        self: &Arc<Self>,
        tree: &Tree,
        sorted: SortedRows,
        [input, output]: &[Arc<RowFormat>; 2],
        note_progress: &NoteProgress,
    ) -> Result<SortedRows> {
        let copy = sorted.copy().filter(|_| !self.keeps_groups_apart);
        let outcome = self.carry_out(Task::All, tree, sorted, [input, output], note_progress).await;
        let is_too_large = outcome.as_ref().is_err_and(|error| error.code == Code::TooLarge);
        let Some(copy) = copy.filter(|_| is_too_large && self.group_keys() > 0) else {
            return outcome;
        };
        self.run_by_sorting(tree, copy, [input, output], note_progress).await
    }

    /// The same for more groups than fit the memory.
    pub async fn run_by_sorting(
        self: &Arc<Self>,
        tree: &Tree,
        sorted: SortedRows,
        [input, output]: [&Arc<RowFormat>; 2],
        note_progress: &NoteProgress,
    ) -> Result<SortedRows> {
        let fields = self.joins.types().iter().map(|it| Field::new("", it.clone(), true));
        let order = Vec::from_iter((0..self.group_keys()).map(|at| (at, SortOptions::default())));
        let pairs =
            &Arc::new(RowFormat::new(Schema::new(Vec::from_iter(fields)).into(), &order, None)?);
        let sorted =
            self.carry_out(Task::Join, tree, sorted, [input, pairs], note_progress).await?;
        self.carry_out(Task::Group, tree, sorted, [pairs, output], note_progress).await
    }

    async fn carry_out(
        self: &Arc<Self>,
        task: Task,
        tree: &Tree,
        sorted: SortedRows,
        [input, output]: [&Arc<RowFormat>; 2],
        note_progress: &NoteProgress,
    ) -> Result<SortedRows> {
        let keys = if task == Task::Group { self.group_keys() } else { self.partition_keys };
        let ranges = tree.host.compute(move || sorted.split(keys)).await?;
        let first = Sorter::new(tree, output.clone())?;
        let sorters = Arc::new(Sorters { first, idle: Mutex::default() });
        let (cores, _grant) = tree.memory.cores_for(PAGE_BYTES, tree.host.background_width());
        let join = |range: SortedRows| {
            let (sorters, schema) = (sorters.clone(), output.schema.clone());
            async move {
                let mut batches = range.into_rows(&tree.host, input.clone());
                let mut groups = self.no_groups(task, tree)?;
                while let Some(rows) = batches.try_next().await? {
                    let (own, sorters, schema) = (self.clone(), sorters.clone(), schema.clone());
                    let note_progress = note_progress.clone();
                    let step = move || {
                        let outcome = own.each_pairs(task, &rows, &mut |pairs, count| {
                            note_progress();
                            let Some((cells, grant)) = &mut groups else {
                                return sorters.add(&batch_of(&schema, pairs, count)?);
                            };
                            cells.add(&pairs, &[]).and_then(|_| grant.resize(cells.heap_bytes()))
                        });
                        outcome.map(|()| groups)
                    };
                    groups = tree.host.background(step).await?;
                }
                if self.keeps_groups_apart || task == Task::Group {
                    self.finish(tree, groups.take(), sorters, schema).await?;
                }
                Result::<_>::Ok(groups)
            }
        };
        let mut all = self.no_groups(task, tree)?;
        let mut joined = stream::iter(ranges).map(join).buffer_unordered(cores);
        while let Some(groups) = joined.try_next().await? {
            note_progress();
            if let Some(((mut cells, grant), (more, _held))) =
                groups.and_then(|it| Some((all.take()?, it)))
            {
                let merge = move || {
                    cells
                        .absorb(more)
                        .and_then(|()| grant.resize(cells.heap_bytes()))
                        .map(|()| (cells, grant))
                };
                all = Some(tree.host.compute(merge).await?);
            }
        }
        drop(joined);
        self.finish(tree, all, sorters.clone(), output.schema.clone()).await?;
        tree.host.compute(move || sorters.joined()).await?.finish(|| note_progress()).await
    }

    fn group_keys(&self) -> usize {
        self.grouping.as_ref().map_or(0, |it| it.keys.len())
    }

    /// Hands on the columns of some pairs at a time, and their count.
    fn each_pairs(
        &self,
        task: Task,
        rows: &RecordBatch,
        take: &mut dyn FnMut(Vec<ArrayRef>, usize) -> Result<()>,
    ) -> Result<()> {
        if task == Task::Group {
            return take(rows.columns().to_vec(), rows.num_rows());
        }
        let read = self.joins.reads.iter().map(|&at| rows.column(at).clone());
        self.joins.apply(read.collect(), rows.num_rows(), take)
    }

    fn no_groups(&self, task: Task, tree: &Tree) -> Result<Groups> {
        let grouping = self.grouping.as_ref().filter(|_| task != Task::Join);
        let types = grouping.map(|it| it.cell_types(self.joins.types()));
        types.map(|types| Ok((Cells::new(&types, |_| false)?, tree.memory.grant()))).transpose()
    }

    async fn finish(
        self: &Arc<Self>,
        tree: &Tree,
        groups: Groups,
        sorters: Arc<Sorters>,
        schema: SchemaRef,
    ) -> Result<()> {
        let own = self.clone();
        let finish = move || match groups.zip(own.grouping.as_ref()) {
            Some(((cells, _held), grouping)) if cells.keys().len() > 0 => {
                sorters.add(&grouping.finished(&cells, &schema)?)
            }
            _ => Ok(()),
        };
        tree.host.compute(finish).await
    }
}
