//! Which of a query's doubles PostgreSQL would call a `REAL`. Typing does not tell the two apart.

use arrow::datatypes::DataType;
use datafusion::{
    common::ScalarValue,
    logical_expr::{Expr, LogicalPlan, TableScan},
};

use super::origins::{Origin, origins};
use crate::{syntax::LABEL, table_of};

/// Of several alternatives, PostgreSQL takes the greatest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Float {
    #[default]
    Neither,
    Real,
    Double,
}

/// Whether the column at a position of a plan that is not yet typed may be a `REAL`.
pub(crate) fn may_be_real(step: &LogicalPlan, at: usize) -> bool {
    of_column(step, at) == Float::Real
}

fn of_column(step: &LogicalPlan, at: usize) -> Float {
    let Some(origins) = origins(step, at) else { return Float::Real };
    let each = origins.into_iter().map(|origin| match origin {
        Origin::Scanned(scan, at) => of_scanned(scan, at),
        Origin::Computed(value, input) => of_value(value, input),
    });
    each.max().unwrap_or_default()
}

fn of_scanned(scan: &TableScan, at: usize) -> Float {
    match scan.projected_schema.field(at).data_type() {
        DataType::Float64 if table_of(scan).is_some_and(|it| it.spec.rules(at).is_double) => {
            Float::Double
        }
        DataType::Float64 => Float::Real,
        _ => Float::Neither,
    }
}

/// An array counts as its items do.
#[recursive::recursive]
fn of_value(value: &Expr, input: Option<&LogicalPlan>) -> Float {
    match value {
        Expr::Alias(alias) => of_value(&alias.expr, input),
        Expr::Column(column) => input
            .and_then(|it| Some(of_column(it, it.schema().maybe_index_of_column(column)?)))
            .unwrap_or(Float::Real),
        Expr::OuterReferenceColumn(..) => Float::Real,
        Expr::Cast(cast) if *cast.field.data_type() == DataType::Float64 => Float::Double,
        Expr::ScalarSubquery(inner) => of_column(&inner.subquery, 0),
        Expr::Case(case) => {
            let results =
                case.when_then_expr.iter().map(|(_, result)| result).chain(&case.else_expr);
            results.map(|it| of_value(it, input)).max().unwrap_or_default()
        }
        Expr::ScalarFunction(call) => of_call(call.name(), &call.args, input),
        Expr::AggregateFunction(call) => of_call(call.func.name(), &call.params.args, input),
        Expr::WindowFunction(call) => of_call(call.fun.name(), &call.params.args, input),
        _ => Float::Neither,
    }
}

fn of_call(name: &str, arguments: &[Expr], input: Option<&LogicalPlan>) -> Float {
    let mut each = arguments.iter().map(|it| of_value(it, input));
    let found = match name {
        "float4" => Some(Float::Real),
        "cast" => each.next_back(),
        "coalesce" | "greatest" | "least" | "make_array" | "array_cat" | "||" => each.max(),
        LABEL | "abs" | "nullif" | "min" | "max" | "sum" | "mode" | "percentile_disc" | "lag"
        | "lead" | "first_value" | "last_value" | "nth_value" | "array_agg" | "array_element"
        | "array_slice" => each.next(),
        "+" | "-" | "*" | "/" => {
            // A sign has become a product with -1, and a quoted constant takes the type that it meets.
            let keeps_real = |operand: &Expr| match operand.as_literal() {
                Some(ScalarValue::Int64(Some(-1)) | ScalarValue::Utf8(_) | ScalarValue::Null) => {
                    true
                }
                _ => of_value(operand, input) == Float::Real,
            };
            arguments.iter().all(keeps_real).then_some(Float::Real)
        }
        _ => None,
    };
    found.unwrap_or_default()
}
