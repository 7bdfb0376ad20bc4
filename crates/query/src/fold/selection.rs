//! A compiled `SELECT expressions WHERE conjuncts`, for one batch at a time.

use std::{collections::BTreeSet, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch, new_null_array},
    compute::FilterBuilder,
    datatypes::{DataType, Schema, SchemaRef},
};
use datafusion::{logical_expr::Expr, physical_expr::PhysicalExpr};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;
use tallyfold_sql::Planner;

use super::{batch_of, filter::Filter};
use crate::error::OrModelError;

/// Keeps the rows that pass a filter, and computes columns from them.
pub struct Selection {
    /// The positions of the input columns that it reads. It is given only those.
    pub reads: Vec<usize>,
    /// The types of the columns that it computes.
    pub types: Vec<DataType>,
    filter: Filter,
    outputs: Vec<Arc<dyn PhysicalExpr>>,
    /// The positions among `reads` of the columns that are still needed after the filter.
    needs: Vec<usize>,
    /// What it is given, though with NULL allowed everywhere.
    schema: SchemaRef,
}

/// Columns of equal length, which is known even when there are none.
pub struct Selected {
    pub columns: Vec<ArrayRef>,
    pub rows: usize,
}

impl Selection {
    pub fn compile(
        planner: &Planner,
        input: &Schema,
        conjuncts: &[Expr],
        outputs: &[Expr],
    ) -> Result<Self> {
        let columns = conjuncts.iter().chain(outputs).flat_map(Expr::column_refs);
        let reads = columns.map(|column| input.index_of(&column.name).or_model());
        let reads: Vec<usize> = reads.collect::<Result<BTreeSet<_>>>()?.into_iter().collect();
        let schema: SchemaRef = Arc::new(input.project(&reads).or_model()?);
        let compile = |expr: &Expr| planner.compile(expr, &schema);
        let filter = Filter::compile(planner, &schema, conjuncts)?;
        let needs = outputs.iter().flat_map(Expr::column_refs);
        let needs: BTreeSet<_> = needs.filter_map(|it| schema.index_of(&it.name).ok()).collect();
        let outputs = outputs.iter().map(compile).collect::<Result<Vec<_>>>()?;
        let types = outputs.iter().map(|output| output.data_type(&schema).or_model());
        let types = types.collect::<Result<_>>()?;
        let fields = schema.fields().iter().map(|field| (**field).clone().with_nullable(true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        Ok(Self { reads, types, filter, outputs, needs: needs.into_iter().collect(), schema })
    }

    pub fn apply(&self, batch: &RecordBatch) -> Result<Selected> {
        self.compute(&self.filter(batch)?)
    }

    /// The rows that pass. A column that only the filter looks at may come back as NULLs.
    pub fn filter(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let Some(mask) = self.filter.mask(batch)? else { return Ok(batch.clone()) };
        let passing = FilterBuilder::new(&mask).optimize().build();
        self.with_needed(passing.count(), |at, _| passing.filter(batch.column(at)).or_model())
    }

    /// The columns for rows that have passed the filter.
    pub fn compute(&self, passed: &RecordBatch) -> Result<Selected> {
        let columns = self.outputs.iter().map(|output| evaluate(output, passed));
        Ok(Selected { columns: columns.collect::<Result<_>>()?, rows: passed.num_rows() })
    }

    /// Whether [`Self::compute`] looks at any column.
    pub fn has_needs(&self) -> bool {
        !self.needs.is_empty()
    }

    /// The columns that it looks at.
    pub fn needed(&self, passed: &RecordBatch) -> Vec<ArrayRef> {
        self.needs.iter().map(|&at| passed.column(at).clone()).collect()
    }

    /// Writes what [`Self::needed`] gave. No columns stand for no rows.
    pub fn write_needed(columns: &[ArrayRef], out: &mut Writer) -> Result<()> {
        out.varint(columns.first().map_or(0, |column| column.len()) as u64);
        columns.iter().try_for_each(|column| out.column(column))
    }

    /// Reads that back as rows for [`Self::compute`], with NULLs where only the filter looks.
    pub fn read_needed(&self, input: &mut Reader) -> Result<RecordBatch> {
        let rows = input.count()?;
        input.afford(rows, size_of::<i128>() * (self.reads.len() + self.outputs.len()))?;
        self.with_needed(rows, |_, data_type| input.column(data_type, rows))
    }

    fn with_needed(
        &self,
        rows: usize,
        mut needed: impl FnMut(usize, &DataType) -> Result<ArrayRef>,
    ) -> Result<RecordBatch> {
        let columns = self.schema.fields().iter().enumerate().map(|(at, field)| {
            match self.needs.contains(&at) {
                true => needed(at, field.data_type()),
                false => Ok(new_null_array(field.data_type(), rows)),
            }
        });
        batch_of(&self.schema, columns.collect::<Result<_>>()?, rows)
    }
}

pub(super) fn evaluate(expr: &Arc<dyn PhysicalExpr>, batch: &RecordBatch) -> Result<ArrayRef> {
    expr.evaluate(batch).and_then(|value| value.into_array(batch.num_rows())).or_model()
}
