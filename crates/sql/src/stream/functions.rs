//! The calls of a [`WindowPass`], evaluated on whole partitions.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, RecordBatch},
    compute::{concat, concat_batches, partition},
    datatypes::SchemaRef,
};
use datafusion::{
    common::DFSchema,
    error::Result,
    logical_expr::{Expr, WindowFunctionDefinition},
    physical_plan::WindowExpr,
    physical_planner::create_window_expr,
};

use super::{SortKey, WindowPass, frames::FrameAggregate, shifts::Positional};
use crate::{cost::Cost, error::carry, error_of, size::is_fixed, typing::PROPERTIES};

/// DataFusion's window functions that go once over a partition.
const LINEAR_FUNCTIONS: &str = "cume_dist dense_rank first_value lag last_value lead nth_value ntile \
    percent_rank rank row_number";
/// The most work for each row that the arguments may take outside a sandbox, and for each byte of its texts.
const MOST_WORK_A_ROW: usize = 1024;
const MOST_WORK_A_TEXT_BYTE: usize = 8;

/// The compiled calls of a pass.
#[derive(Clone)]
pub struct WindowFunctions {
    pub(super) calls: Vec<Arc<dyn WindowExpr>>,
    /// For each call, a quicker way to evaluate it on whole partitions, if there is one.
    aggregates: Vec<Option<FrameAggregate>>,
    positional: Vec<Option<Positional>>,
    pub(super) order: Vec<SortKey>,
    pub(super) input: SchemaRef,
    /// The columns of the input, followed by the result of each call.
    pub windowed: SchemaRef,
}

impl WindowFunctions {
    pub(super) fn new(pass: &WindowPass, input: SchemaRef) -> Result<Self> {
        let columns = DFSchema::try_from(input.clone())?;
        let compile = |call| create_window_expr(call, &columns, &PROPERTIES, &Default::default());
        Ok(Self {
            calls: pass.calls.iter().map(compile).collect::<Result<_>>()?,
            aggregates: pass.calls.iter().map(|call| FrameAggregate::of(call, &columns)).collect(),
            positional: pass.calls.iter().map(|call| Positional::of(call, &columns)).collect(),
            order: pass.order.clone(),
            windowed: pass.windowed_schema(&input).map_err(carry)?,
            input,
        })
    }

    /// A pass's calls, if their time and memory are a small multiple of their input. They then need no sandbox.
    pub fn of_known_cost(pass: &WindowPass, input: &SchemaRef) -> Option<Self> {
        let calls = pass.calls.iter().map(|call| match call {
            Expr::WindowFunction(call) if call.params.filter.is_none() => Some(call),
            _ => None,
        });
        let calls = calls.collect::<Option<Vec<_>>>()?;
        let arguments = Vec::from_iter(calls.iter().flat_map(|call| call.params.args.clone()));
        let work = Cost::of(&arguments, input)?.work;
        let work_a_row = work.of_batch(1, 0).saturating_add(calls.len() * size_of::<i128>());
        (work_a_row <= MOST_WORK_A_ROW && work.of_batch(0, 1) <= MOST_WORK_A_TEXT_BYTE)
            .then_some(())?;
        let functions = Self::new(pass, input.clone()).ok()?;
        let results = &functions.windowed.fields()[input.fields().len()..];
        let is_linear = |at: usize| match &calls[at].fun {
            WindowFunctionDefinition::WindowUDF(function) => {
                calls[at].params.null_treatment.is_none()
                    && LINEAR_FUNCTIONS.split(' ').any(|name| name == function.name())
            }
            WindowFunctionDefinition::AggregateUDF(_) => {
                functions.aggregates[at].is_some() && is_fixed(results[at].data_type())
            }
        };
        (0..calls.len()).all(is_linear).then_some(functions)
    }

    /// Each row with the result of each call. They are whole partitions in their order, and at least one.
    pub fn apply(&self, rows: RecordBatch) -> tallyfold_model::Result<RecordBatch> {
        self.evaluate(vec![rows]).map_err(error_of)
    }

    pub(super) fn partition_keys(&self, rows: &RecordBatch) -> Vec<ArrayRef> {
        self.first_sort_keys(rows, self.calls[0].partition_by().len())
    }

    fn first_sort_keys(&self, rows: &RecordBatch, count: usize) -> Vec<ArrayRef> {
        self.order[..count].iter().map(|&(at, _)| rows.column(at).clone()).collect()
    }

    /// Takes whole partitions, of at least one row in all.
    pub(super) fn evaluate(&self, batches: Vec<RecordBatch>) -> Result<RecordBatch> {
        let rows = concat_batches(&self.input, &batches)?;
        drop(batches);
        let partitions = match &self.partition_keys(&rows)[..] {
            [] => Vec::from_iter(std::iter::once(0..rows.num_rows())),
            keys => partition(keys)?.ranges(),
        };
        let key_count = self.calls[0].partition_by().len() + self.calls[0].order_by().len();
        let sort_keys = self.first_sort_keys(&rows, key_count);
        let mut columns = rows.columns().to_vec();
        for ((call, aggregate), positional) in
            self.calls.iter().zip(&self.aggregates).zip(&self.positional)
        {
            if let Some(positional) = positional {
                columns.push(positional.evaluate(&rows, &partitions)?);
                continue;
            }
            if let Some(aggregate) = aggregate {
                columns.push(aggregate.evaluate(&rows, &partitions, &sort_keys)?);
                continue;
            }
            let results =
                partitions.iter().map(|it| call.evaluate(&rows.slice(it.start, it.len())));
            let results = results.collect::<Result<Vec<_>>>()?;
            columns.push(concat(&Vec::from_iter(results.iter().map(|it| &**it as &dyn Array)))?);
        }
        Ok(RecordBatch::try_new(self.windowed.clone(), columns)?)
    }
}
