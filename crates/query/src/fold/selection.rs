//! A compiled `SELECT expressions WHERE conjuncts`, for one batch at a time.

use std::{collections::BTreeSet, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    compute::filter_record_batch,
    datatypes::{DataType, Schema, SchemaRef},
};
use datafusion::{
    logical_expr::Expr, logical_expr::utils::conjunction, physical_expr::PhysicalExpr,
};
use tallyfold_model::Result;
use tallyfold_sql::Planner;

use crate::error::OrModelError;

/// Keeps the rows that pass a filter, and computes columns from them.
pub struct Selection {
    /// The positions of the input columns that it reads. It is given only those.
    pub reads: Vec<usize>,
    /// The types of the columns that it computes.
    pub types: Vec<DataType>,
    filter: Option<Arc<dyn PhysicalExpr>>,
    outputs: Vec<Arc<dyn PhysicalExpr>>,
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
        let filter = conjunction(conjuncts.to_vec()).as_ref().map(compile).transpose()?;
        let outputs = outputs.iter().map(compile).collect::<Result<Vec<_>>>()?;
        let types = outputs.iter().map(|output| output.data_type(&schema).or_model());
        Ok(Self { reads, types: types.collect::<Result<_>>()?, filter, outputs })
    }

    pub fn apply(&self, batch: &RecordBatch) -> Result<Selected> {
        let passed = match &self.filter {
            None => batch.clone(),
            Some(filter) => {
                let mask = evaluate(filter, batch)?;
                filter_record_batch(batch, mask.as_boolean()).or_model()?
            }
        };
        let columns = self.outputs.iter().map(|output| evaluate(output, &passed));
        Ok(Selected { columns: columns.collect::<Result<_>>()?, rows: passed.num_rows() })
    }
}

fn evaluate(expr: &Arc<dyn PhysicalExpr>, batch: &RecordBatch) -> Result<ArrayRef> {
    expr.evaluate(batch).and_then(|value| value.into_array(batch.num_rows())).or_model()
}
