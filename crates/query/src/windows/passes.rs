//! Runs all the window passes of a stream, one after the other.

use std::sync::Arc;

use arrow::datatypes::Schema;
use tallyfold_model::Result;
use tallyfold_sql::{Planner, RowStream};

use super::{NoteProgress, Pass, joins::Joins};
use crate::{
    sort::{RowFormat, SortedRows},
    stream::Rows,
    tree::Tree,
};

pub struct Windows {
    /// That of the table's rows, and then that of each step's output. Each is sorted for its reader.
    formats: Vec<Arc<RowFormat>>,
    steps: Vec<Step>,
}

enum Step {
    Pass(Pass),
    Joins(Arc<Joins>),
}

impl Windows {
    pub fn compile(planner: &Planner, table: &Schema, stream: &RowStream) -> Result<Self> {
        let (mut formats, mut steps) = (Vec::new(), Vec::new());
        for (at, schema) in stream.schemas(table)?.into_iter().enumerate() {
            let Some(pass) = stream.passes.get(at) else {
                formats.push(Arc::new(RowFormat::new(schema, &stream.order, stream.top)?));
                break;
            };
            let functions = pass.before_joins(&schema);
            steps.push(Step::Pass(Pass::compile(
                planner,
                functions.as_ref().unwrap_or(pass),
                &schema,
            )?));
            formats.push(Arc::new(RowFormat::new(schema.clone(), &pass.order, None)?));
            if let Some(functions) = functions {
                let windowed = functions.output_schema(&schema)?;
                steps.push(Step::Joins(
                    Joins::compile(planner, pass, &functions, &windowed)?.into(),
                ));
                formats.push(Arc::new(RowFormat::new(windowed, &pass.order, None)?));
            }
        }
        Ok(Self { formats, steps })
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn input(&self) -> &Arc<RowFormat> {
        &self.formats[0]
    }

    pub fn output(&self) -> &Arc<RowFormat> {
        &self.formats[self.steps.len()]
    }

    /// `sorted` has all the rows of some keys, in the order of the input.
    ///
    /// Each pass's output is sorted in full before it is read. So a sandbox is never kept by a slow
    /// client, and two replicas give the same sequence, however they have cut their rows into ranges.
    pub async fn run(
        &self,
        tree: &Tree,
        sorted: SortedRows,
        note_progress: NoteProgress,
    ) -> Result<SortedRows> {
        self.run_from(0, tree, sorted, note_progress).await
    }

    /// The same for rows that come from other nodes.
    pub async fn stream(&self, tree: &Tree, sorted: Rows) -> Result<SortedRows> {
        let Step::Pass(first) = &self.steps[0] else { unreachable!("joins follow a pass") };
        let unwatched: NoteProgress = Arc::new(|| ());
        let sorted = first.stream(tree, sorted, &self.formats[1], &unwatched).await?;
        self.run_from(1, tree, sorted, unwatched).await
    }

    async fn run_from(
        &self,
        first: usize,
        tree: &Tree,
        mut sorted: SortedRows,
        note_progress: NoteProgress,
    ) -> Result<SortedRows> {
        for (at, step) in self.steps.iter().enumerate().skip(first) {
            let formats = [at, at + 1].map(|it| self.formats[it].clone());
            sorted = match step {
                Step::Pass(pass) => pass.run(tree, sorted, &formats, &note_progress).await?,
                Step::Joins(joins) => joins.run(tree, sorted, &formats, &note_progress).await?,
            };
        }
        Ok(sorted)
    }
}
