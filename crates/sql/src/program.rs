//! A fragment's expressions, ready to be evaluated on one batch of rows after another.
//!
//! Nearly all are arithmetic, comparisons and simple functions of text, whose [`Cost`] is known.
//! Those run on the calling thread, in slices that are small enough to be abandoned soon. For any
//! others, and for a batch on which the bound is too high, the rows are sent to a sandbox.

use std::{collections::BTreeSet, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, RecordBatch},
    compute::concat,
    datatypes::{DataType, Schema, SchemaRef},
};
use datafusion::{
    common::DFSchema,
    logical_expr::{Expr, ExprSchemable},
    physical_expr::PhysicalExpr,
};
use tallyfold_host::job;
use tallyfold_model::{Code, Error, Misfit, Result};
use tokio::runtime::Handle;

use crate::{
    Planner, Sandboxed,
    cost::Cost,
    error_of,
    lookup::{MOST_TAKEN_BYTES, Probes},
    misfits::values_or_nulls,
    size::{batch_bytes, is_fixed, total_bytes, widest_bytes},
    typing, wire,
};

/// The most work that is done at once outside a sandbox. It takes 0.2 s at the very worst.
const SLICE_BYTES: usize = 16 << 20;
/// Outside a sandbox, a batch's results may take this much, and [`MOST_GROWTH`] times the batch.
const OUTPUT_BYTES: usize = 8 << 20;
const MOST_GROWTH: usize = 4;

/// Compiled expressions.
pub struct Program {
    /// The type of each result.
    pub types: Vec<DataType>,
    /// The lookups that have been taken out of the expressions, if there were any.
    probes: Option<Probes>,
    exprs: Vec<Expr>,
    schema: SchemaRef,
    cost: Option<Cost>,
    /// Whether it only picks columns, which costs nothing however large their values are.
    only_picks: bool,
    /// `None` if they always run in a sandbox. Compiling is work too: it evaluates constant lists.
    compiled: Option<Compiled>,
    /// `None` if sandboxes are within this process, so that nothing is gained by using one.
    sandboxes: Option<(Arc<Sandboxed>, Handle)>,
}

/// Expressions that run on the calling thread, whatever they cost.
pub(crate) struct Compiled(Vec<Arc<dyn PhysicalExpr>>);

impl Compiled {
    pub(crate) fn new(exprs: &[Expr], schema: &DFSchema) -> Result<Self> {
        let compile = |expr| typing::compile(expr, schema).map_err(error_of);
        exprs.iter().map(compile).collect::<Result<_>>().map(Self)
    }

    pub(crate) fn types(&self, schema: &Schema) -> datafusion::error::Result<Vec<DataType>> {
        self.0.iter().map(|expr| expr.data_type(schema)).collect()
    }

    pub(crate) fn evaluate(&self, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        self.evaluate_with(rows, Misfit::Fails)
    }

    pub(crate) fn evaluate_with(
        &self,
        rows: &RecordBatch,
        misfit: Misfit,
    ) -> Result<Vec<ArrayRef>> {
        let evaluate = |expr: &Arc<dyn PhysicalExpr>| match misfit {
            Misfit::Fails => {
                expr.evaluate(rows).and_then(|it| it.into_array(rows.num_rows())).map_err(error_of)
            }
            Misfit::IsNull => values_or_nulls(expr, rows),
        };
        self.0.iter().map(evaluate).collect()
    }
}

impl Program {
    pub(crate) fn new(planner: &Planner, exprs: &[Expr], schema: &SchemaRef) -> Result<Self> {
        let sandboxed = planner.sandboxed();
        let mut exprs = exprs.to_vec();
        let only_picks = are_distinct_columns(&exprs);
        let probes = Probes::extract(planner, &mut exprs, schema)?;
        let schema = probes.as_ref().map_or(schema, |probes| &probes.schema);
        let columns = DFSchema::try_from(schema.clone()).map_err(error_of)?;
        let sandboxes = sandboxed.runtime().map(|runtime| (sandboxed.clone(), runtime.clone()));
        let cost = Cost::of(&exprs, schema).filter(|cost| cost.work.of_batch(1, 0) <= SLICE_BYTES);
        let may_run_here = cost.is_some() || sandboxes.is_none();
        let compiled = may_run_here.then(|| Compiled::new(&exprs, &columns)).transpose()?;
        let types: Result<_, _> = match &compiled {
            Some(compiled) => compiled.types(schema),
            None => exprs.iter().map(|expr| expr.get_type(&columns)).collect(),
        };
        Ok(Self {
            types: types.map_err(error_of)?,
            exprs,
            schema: schema.clone(),
            probes,
            cost,
            only_picks,
            compiled,
            sandboxes,
        })
    }

    /// A column for each expression. It may block, and fails soon after its [`job`] is abandoned.
    pub fn evaluate(&self, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        self.evaluate_with(rows, Misfit::Fails)
    }

    /// The same with a choice of what becomes of a row on which an expression fails.
    pub(crate) fn evaluate_with(
        &self,
        rows: &RecordBatch,
        misfit: Misfit,
    ) -> Result<Vec<ArrayRef>> {
        let joined = match self.probes.as_ref().map(|probes| probes.joined(rows)).transpose() {
            Err(why) if why.code == Code::TooLarge && rows.num_rows() > 1 => {
                return self.in_halves(rows, misfit, why);
            }
            joined => joined?,
        };
        let rows = joined.as_ref().unwrap_or(rows);
        match (&self.compiled, self.cost, &self.sandboxes) {
            (Some(compiled), _, _) if self.only_picks => compiled.evaluate(rows),
            (Some(compiled), Some(cost), _) if is_affordable(cost, rows) => {
                in_slices(compiled, cost, rows, misfit)
            }
            (_, _, Some((sandboxed, runtime))) => {
                let exprs = wire::encode_expressions(&self.exprs, &self.schema)?;
                job::wait_for(runtime, sandboxed.evaluate(exprs, rows, misfit))
                    .ok_or_else(abandoned)?
            }
            (compiled, _, None) => {
                compiled.as_ref().expect("it has no sandbox").evaluate_with(rows, misfit)
            }
        }
    }

    /// What the rows look up is too large to have at once, but what is computed from it may not be.
    fn in_halves(
        &self,
        rows: &RecordBatch,
        misfit: Misfit,
        too_large: Error,
    ) -> Result<Vec<ArrayRef>> {
        let half = rows.num_rows() / 2;
        let front = self.evaluate_with(&rows.slice(0, half), misfit)?;
        let back = self.evaluate_with(&rows.slice(half, rows.num_rows() - half), misfit)?;
        if front.iter().chain(&back).map(|it| total_bytes(it)).sum::<usize>() > MOST_TAKEN_BYTES {
            return Err(too_large);
        }
        let whole = |(front, back): (&ArrayRef, &ArrayRef)| concat(&[front, back]);
        front
            .iter()
            .zip(&back)
            .map(|it| whole(it).map_err(|error| error_of(error.into())))
            .collect()
    }

    /// The first expression's column. With codes, it is a dictionary in which they are the rows' positions.
    pub fn evaluate_coded(&self, rows: &RecordBatch) -> Result<(ArrayRef, Option<Vec<u32>>)> {
        match (&self.probes, &self.exprs[..]) {
            (Some(probes), [Expr::Column(_)]) => probes.first_coded(rows),
            _ => Ok((self.evaluate(rows)?.remove(0), None)),
        }
    }
}

pub(crate) fn are_distinct_columns(exprs: &[Expr]) -> bool {
    BTreeSet::from_iter(exprs.iter().filter_map(Expr::try_as_col)).len() == exprs.len()
}

/// Whether the results are modest, and each row by itself is at most a slice of work.
fn is_affordable(cost: Cost, rows: &RecordBatch) -> bool {
    let all_text = text_bytes(rows, total_bytes);
    cost.output.of_batch(rows.num_rows(), all_text)
        <= OUTPUT_BYTES + MOST_GROWTH * batch_bytes(rows)
        && (cost.work.of_batch(1, all_text) <= SLICE_BYTES
            || cost.work.of_batch(1, text_bytes(rows, widest_bytes)) <= SLICE_BYTES)
}

/// The size of the columns whose values vary in length, by one measure or another.
pub(crate) fn text_bytes(rows: &RecordBatch, measure: fn(&dyn Array) -> usize) -> usize {
    let varying = rows.columns().iter().filter(|column| !is_fixed(column.data_type()));
    varying.map(|column| measure(column)).sum()
}

fn in_slices(
    compiled: &Compiled,
    cost: Cost,
    rows: &RecordBatch,
    misfit: Misfit,
) -> Result<Vec<ArrayRef>> {
    let mut results = Vec::new();
    let mut waiting = vec![rows.clone()];
    while let Some(slice) = waiting.pop() {
        let count = slice.num_rows();
        if job::is_abandoned() {
            return Err(abandoned());
        } else if count > 1
            && cost.work.of_batch(count, text_bytes(&slice, total_bytes)) > SLICE_BYTES
        {
            waiting.push(slice.slice(count / 2, count - count / 2));
            waiting.push(slice.slice(0, count / 2));
        } else {
            results.push(compiled.evaluate_with(&slice, misfit)?);
        }
    }
    if results.len() == 1 {
        return Ok(results.remove(0));
    }
    let joined = |at: usize| concat(&Vec::from_iter(results.iter().map(|slice| &*slice[at])));
    (0..compiled.0.len()).map(|at| joined(at).map_err(|error| error_of(error.into()))).collect()
}

pub(crate) fn abandoned() -> Error {
    Error::new(Code::Timeout, "nobody waits for this query any more")
}
