//! Which of a query's columns have a type that somebody has declared: PostgreSQL's *type modifier*.
//!
//! Typing gives every decimal a precision and a scale. PostgreSQL has them only for a table's column and for a
//! cast that names them, and hands them on only through steps that compute nothing.
//!
//! A field of a time counts as a declared integer here, and so do sums and products of integers. No later row can
//! give those more places.

use arrow::datatypes::DataType;
use datafusion::{
    common::NullEquality,
    logical_expr::{
        Distinct, Expr, JoinConstraint, LogicalPlan, lit, utils::grouping_set_to_exprlist,
    },
};

use crate::{
    expand::call_of,
    syntax::{LABEL, PLUS_SIGN},
};

/// The declared type of the column at a position of a plan that is not yet typed, if it has one.
#[recursive::recursive]
pub(crate) fn declared_type(step: &LogicalPlan, at: usize) -> Option<DataType> {
    match step {
        LogicalPlan::TableScan(_) => Some(step.schema().field(at).data_type().clone()),
        LogicalPlan::Projection(own) => of_value(&own.expr[at], Some(&own.input)),
        LogicalPlan::Distinct(Distinct::On(own)) => {
            of_value(&own.select_expr[at], Some(&own.input))
        }
        LogicalPlan::Aggregate(own) => {
            let of_part = |part| of_value(part, Some(&own.input));
            match (at + own.aggr_expr.len()).checked_sub(own.schema.fields().len()) {
                Some(nth) => {
                    let call = call_of(&own.aggr_expr[nth])
                        .filter(|it| matches!(it.func.name(), "min" | "max"))?;
                    of_part(call.params.args.first()?).filter(DataType::is_integer)
                }
                None => of_part(grouping_set_to_exprlist(&own.group_expr).ok()?.get(at)?),
            }
        }
        LogicalPlan::Values(own) => shared(own.values.iter().map(|row| match &row[at] {
            // This cast is DataFusion's own.
            Expr::Cast(cast) => of_value(&cast.expr, None),
            value => of_value(value, None),
        })),
        LogicalPlan::Subquery(lateral) => declared_type(&lateral.subquery, at),
        LogicalPlan::SubqueryAlias(named) => declared_type(&named.input, at),
        LogicalPlan::RecursiveQuery(query) => declared_type(&query.static_term, at),
        // `INTERSECT` and `EXCEPT` are such joins.
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
            shared([&join.left, &join.right].into_iter().map(|side| declared_type(side, at)))
        }
        // A column of `USING` is both sides' at once.
        LogicalPlan::Join(join)
            if join.join_constraint == JoinConstraint::Using
                && let column = Expr::from(step.schema().qualified_field(at))
                && let Some((left, right)) =
                    join.on.iter().find(|it| it.0 == column || it.1 == column) =>
        {
            shared(
                [of_value(left, Some(&join.left)), of_value(right, Some(&join.right))].into_iter(),
            )
        }
        LogicalPlan::Union(union) => shared(union.inputs.iter().map(|it| declared_type(it, at))),
        _ => {
            let column = Expr::from(step.schema().qualified_field(at));
            step.inputs().into_iter().find_map(|input| of_value(&column, Some(input)))
        }
    }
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
