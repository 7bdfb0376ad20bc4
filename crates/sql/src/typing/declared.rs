//! Which of a query's columns have a type that somebody has declared: PostgreSQL's *type modifier*.
//!
//! Typing gives every decimal a precision and a scale. PostgreSQL has them only for a table's column and for a
//! cast that names them, and hands them on only through steps that compute nothing.
//!
//! A field of a time counts as a declared integer here, and so do sums and products of integers. No later row can
//! give those more places.

use arrow::datatypes::DataType;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};

use super::origins::{Origin, origins};
use crate::{
    expand::call_of,
    syntax::{LABEL, PLUS_SIGN},
};

/// The declared type of the column at a position of a plan that is not yet typed, if it has one.
pub(crate) fn declared_type(step: &LogicalPlan, at: usize) -> Option<DataType> {
    shared(origins(step, at)?.into_iter().map(|origin| match origin {
        Origin::Scanned(scan, at) => Some(scan.projected_schema.field(at).data_type().clone()),
        Origin::Computed(value, input) => match call_of(value) {
            Some(call) if matches!(call.func.name(), "min" | "max") => {
                of_value(call.params.args.first()?, input).filter(DataType::is_integer)
            }
            _ => of_value(value, input),
        },
    }))
}

#[recursive::recursive]
fn of_value(value: &Expr, input: Option<&LogicalPlan>) -> Option<DataType> {
    let of_part = |part: &Expr| of_value(part, input);
    match value {
        Expr::Alias(alias) => of_part(&alias.expr),
        Expr::Column(column) => {
            declared_type(input?, input?.schema().maybe_index_of_column(column)?)
        }
        // This is the second argument of a written cast.
        Expr::Cast(cast) => Some(cast.field.data_type().clone()),
        // A column that the transaction has added is such a NULL in the committed rows.
        Expr::Literal(constant, _) => constant.is_null().then(|| constant.data_type()),
        Expr::ScalarSubquery(inner) => declared_type(&inner.subquery, 0),
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|(_, result)| &**result);
            shared(results.chain([case.else_expr.as_deref()?]).map(of_part))
        }
        Expr::ScalarFunction(call) => match call.name() {
            "cast" => of_part(call.args.last()?),
            LABEL if call.args.get(1) == Some(&lit(PLUS_SIGN)) => {
                of_part(&call.args[0]).filter(DataType::is_integer)
            }
            "nullif" | LABEL => of_part(call.args.first()?),
            "coalesce" | "greatest" | "least" => shared(call.args.iter().map(of_part)),
            "extract" => Some(DataType::Int64),
            "+" | "-" | "*" => {
                let of_operand =
                    |it: &Expr| of_part(it).or(it.as_literal().map(|it| it.data_type()));
                let are_whole =
                    call.args.iter().all(|it| of_operand(it).is_some_and(|it| it.is_integer()));
                are_whole.then_some(DataType::Int64)
            }
            _ => None,
        },
        _ => None,
    }
}

/// The type that all of several alternatives have.
fn shared(types: impl Iterator<Item = Option<DataType>>) -> Option<DataType> {
    types.reduce(|one, other| one.filter(|one| other.as_ref() == Some(one)))?
}
