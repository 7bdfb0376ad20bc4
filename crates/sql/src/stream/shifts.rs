//! `lag`, `lead` and `row_number` for all the partitions of a batch at once.
//!
//! DataFusion is called for each partition, which costs more than a meter's few rows do.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, BooleanBufferBuilder, RecordBatch, UInt64Array},
    compute::{concat, nullif},
};
use datafusion::{
    common::{DFSchema, ScalarValue},
    error::Result,
    logical_expr::{Expr, WindowFunctionDefinition, expr::NullTreatment},
    physical_expr::PhysicalExpr,
};

use crate::typing::compile;

/// A function of a row's place in its partition.
#[derive(Clone)]
pub(super) enum Positional {
    RowNumber,
    /// The argument's value so many rows later, or earlier if negative.
    Shift(Arc<dyn PhysicalExpr>, isize),
}

impl Positional {
    /// `None` for any other function, and for one that has a default or ignores NULLs.
    pub(super) fn of(call: &Expr, columns: &DFSchema) -> Option<Self> {
        let Expr::WindowFunction(call) = call else { return None };
        let WindowFunctionDefinition::WindowUDF(function) = &call.fun else { return None };
        let sign = match function.name() {
            "row_number" => return Some(Self::RowNumber),
            _ if call.params.null_treatment == Some(NullTreatment::IgnoreNulls) => return None,
            "lag" => -1,
            "lead" => 1,
            _ => return None,
        };
        let (argument, rest) = call.params.args.split_first()?;
        let offset = match rest.first().map(Expr::as_literal) {
            None => 1,
            Some(Some(&ScalarValue::Int32(offset))) => offset?,
            Some(Some(&ScalarValue::Int64(offset))) => offset?.try_into().ok()?,
            Some(_) => return None,
        };
        let has_no_default =
            rest.get(1).is_none_or(|it| it.as_literal().is_some_and(|it| it.is_null()));
        let argument = compile(argument, columns).ok().filter(|_| has_no_default)?;
        let is_typed = argument.data_type(columns.as_arrow()).is_ok_and(|it| !it.is_null());
        is_typed.then_some(Self::Shift(argument, sign * offset as isize))
    }

    pub(super) fn evaluate(
        &self,
        rows: &RecordBatch,
        partitions: &[Range<usize>],
    ) -> Result<ArrayRef> {
        let count = rows.num_rows();
        let Self::Shift(argument, offset) = self else {
            let mut numbers = Vec::with_capacity(count);
            partitions.iter().for_each(|rows| numbers.extend(1..rows.len() as u64 + 1));
            return Ok(Arc::new(UInt64Array::from(numbers)));
        };
        let mut are_outside = BooleanBufferBuilder::new(count);
        for rows in partitions {
            let outside = offset.unsigned_abs().min(rows.len());
            let [front, back] = if *offset < 0 { [outside, 0] } else { [0, outside] };
            are_outside.append_n(front, true);
            are_outside.append_n(rows.len() - outside, false);
            are_outside.append_n(back, true);
        }
        // The values go round, and those that cross the edge of a partition are then NULL.
        let values = argument.evaluate(rows)?.into_array(count)?;
        let first = offset.rem_euclid(count as isize) as usize;
        let turned = concat(&[&values.slice(first, count - first), &values.slice(0, first)])?;
        Ok(nullif(&turned, &are_outside.finish().into())?)
    }
}
