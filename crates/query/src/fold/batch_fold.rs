//! The steps that follow a window or a first aggregate: a filter, and then a projection or an aggregate.

use arrow::{
    array::RecordBatch,
    datatypes::{Schema, SchemaRef},
};
use datafusion::logical_expr::Expr;
use tallyfold_model::Result;
use tallyfold_sql::{Measure, Planner};

use super::{Cells, Grouping, Selected, Selection, batch_of};
use crate::error::OrModelError;

pub struct BatchFold {
    /// To the output, or to the inputs of the grouping.
    selection: Selection,
    grouping: Option<Grouping>,
    pub output: SchemaRef,
}

impl BatchFold {
    /// With `measures`, the outputs are the keys of groups.
    pub fn compile(
        planner: &Planner,
        input: &Schema,
        filter: &[Expr],
        (outputs, measures): (&[Expr], Option<&[Measure]>),
        output: SchemaRef,
    ) -> Result<Self> {
        let grouping = measures.map(|it| Grouping::new(outputs, it));
        let outputs = grouping.as_ref().map_or_else(|| outputs.to_vec(), Grouping::inputs);
        Ok(Self {
            selection: Selection::compile(planner, input, filter, &outputs)?,
            grouping,
            output,
        })
    }

    /// The output for one batch by itself.
    pub fn apply(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        if let Some(mut cells) = self.no_groups()? {
            return self.add(&mut cells, rows).and_then(|()| self.finished(&cells));
        }
        let Selected { columns, rows } = self.select(rows)?;
        batch_of(&self.output, columns, rows)
    }

    /// An empty table, if it makes groups.
    pub fn no_groups(&self) -> Result<Option<Cells>> {
        let types = self.grouping.as_ref().map(|it| it.cell_types(&self.selection.types));
        types.map(|types| Cells::new(&types, |_| false)).transpose()
    }

    pub fn add(&self, cells: &mut Cells, rows: &RecordBatch) -> Result<()> {
        if rows.num_rows() > 0
            && let Selected { columns, rows: 1.. } = self.select(rows)?
        {
            cells.add(&columns, &[])?;
        }
        Ok(())
    }

    pub fn finished(&self, cells: &Cells) -> Result<RecordBatch> {
        match self.grouping.as_ref().filter(|_| cells.keys().len() > 0) {
            Some(grouping) => grouping.finished(cells, &self.output),
            None => Ok(RecordBatch::new_empty(self.output.clone())),
        }
    }

    fn select(&self, rows: &RecordBatch) -> Result<Selected> {
        self.selection.apply(&rows.project(&self.selection.reads).or_model()?)
    }
}
