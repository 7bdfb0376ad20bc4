//! What the passes need to know of expressions, and do to them.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        Column, DFSchema, ExprSchema, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Distinct, Expr, ExprSchemable, Filter, LogicalPlan, Operator, Subquery, lit,
        utils::{merge_schema, split_conjunction_owned},
    },
};

use crate::{
    scalar,
    subquery::guarded,
    types::{INTERVAL, holds},
    typing::{self, fold, guarded_logic, renamed},
};

pub(super) fn any_node(expr: &Expr, is_sought: impl Fn(&Expr) -> bool) -> bool {
    expr.exists(|node| Ok(is_sought(node))).unwrap_or(true)
}

pub(super) fn subquery_of(node: &Expr) -> Option<&Subquery> {
    match node {
        Expr::ScalarSubquery(subquery) => Some(subquery),
        Expr::Exists(exists) => Some(&exists.subquery),
        Expr::InSubquery(among) => Some(&among.subquery),
        _ => None,
    }
}

pub(super) fn has_subquery(expr: &Expr) -> bool {
    any_node(expr, |node| subquery_of(node).is_some())
}

/// The columns of other queries that a plan reads, also in its subqueries.
#[recursive::recursive]
pub(crate) fn outer_columns(plan: &LogicalPlan) -> Vec<Column> {
    if let LogicalPlan::Subquery(lateral) = plan {
        return outer_columns(&lateral.subquery);
    }
    let inputs = plan.inputs();
    let mut columns = Vec::from_iter(inputs.iter().flat_map(|input| outer_columns(input)));
    if let LogicalPlan::Join(join) = plan {
        columns.retain(|column| !join.left.schema().has_column(column));
        columns.extend(outer_columns(&join.left));
    }
    for expr in plan.expressions() {
        let _ = expr.apply(|node| {
            if let Expr::OuterReferenceColumn(_, column) = node {
                columns.push(column.clone());
            } else if let Some(subquery) = subquery_of(node) {
                let own = merge_schema(&inputs);
                let read = outer_columns(&subquery.subquery).into_iter();
                columns.extend(read.filter(|column| !own.has_column(column)));
            }
            Ok(TreeNodeRecursion::Continue)
        });
    }
    columns
}

pub(crate) fn is_correlated(plan: &LogicalPlan) -> bool {
    !outer_columns(plan).is_empty()
}

/// Whether an expression can be computed from these columns alone.
pub(super) fn reads_only(expr: &Expr, schema: &DFSchema) -> bool {
    !any_node(expr, |node| match node {
        Expr::Column(column) => !schema.has_column(column),
        Expr::OuterReferenceColumn(..) => true,
        _ => subquery_of(node).is_some_and(|it| {
            outer_columns(&it.subquery).iter().any(|read| !schema.has_column(read))
        }),
    })
}

/// Whether a filter may be there to keep an expression from some rows, on which it would fail.
pub(super) fn may_fail(expr: &Expr, schema: &DFSchema) -> bool {
    any_node(expr, |node| match node {
        Expr::ScalarFunction(call) if call.name() == "cast" => {
            !call.args[0].get_type(schema).is_ok_and(|from| from != DataType::Utf8)
        }
        _ => typing::may_fail(node),
    })
}

/// The parts of an `AND`, in order, without the guards that [`conjoin`] puts around them.
pub(crate) fn conjuncts(condition: Expr) -> Vec<Expr> {
    let mut parts: Vec<Expr> = Vec::new();
    for part in split_conjunction_owned(condition.unalias()) {
        let unguarded = guarded(&part).filter(|&(guard, decisive, _)| {
            *decisive == lit(false) && conjuncts(guard.clone()).iter().all(|it| parts.contains(it))
        });
        match unguarded {
            Some((.., value)) => parts.extend(conjuncts(value.clone())),
            None if part == lit(true) => {}
            None => parts.push(part),
        }
    }
    parts
}

/// The `AND` of some conditions, each of which is kept from the rows that the earlier ones rule out.
pub(super) fn conjoin(parts: impl IntoIterator<Item = Expr>) -> Option<Expr> {
    parts.into_iter().reduce(|all, next| guarded_logic(all, Operator::And, next))
}

pub(super) fn filtered(input: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    match conjoin(conditions) {
        Some(condition) => Filter::try_new(condition, Arc::new(input)).map(LogicalPlan::Filter),
        None => Ok(input),
    }
}

pub(crate) fn columns_of(schema: &DFSchema) -> Vec<Expr> {
    schema.columns().into_iter().map(Expr::Column).collect()
}

/// Replaces each column of a schema by the value at its position, and leaves other columns.
pub(super) fn substitute(expr: Expr, schema: &DFSchema, values: &[Expr]) -> Result<Expr> {
    let substituted = expr.transform_up(|node| {
        Ok(Transformed::yes(match node {
            Expr::Alias(alias) => *alias.expr,
            Expr::Column(ref column) => match schema.maybe_index_of_column(column) {
                Some(at) => values[at].clone().unalias(),
                None => node,
            },
            _ => fold(node),
        }))
    });
    substituted.data()
}

/// What an expression comes to in a row that an outer join has padded with NULL for these columns.
pub(super) fn when_padded(expr: &Expr, schema: &DFSchema) -> Result<Expr> {
    let nulls =
        schema.fields().iter().map(|field| ScalarValue::try_from(field.data_type()).map(lit));
    substitute(expr.clone(), schema, &nulls.collect::<Result<Vec<_>>>()?)
}

pub(super) fn is_null(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(ScalarValue::is_null)
}

/// Replaces the largest parts of an expression for which `replacement` has something.
pub(super) fn hoist(
    expr: Expr,
    mut replacement: impl FnMut(&Expr) -> Result<Option<Expr>>,
) -> Result<Expr> {
    let hoisted = expr.transform_down(|node| {
        Ok(match replacement(&node)? {
            Some(other) => Transformed::new(other, true, TreeNodeRecursion::Jump),
            None => Transformed::no(node),
        })
    });
    hoisted.data()
}

/// Whether a group makes one value of some that an expression can tell apart: of 0 and -0, or of a
/// month and 30 days. What is grouped only to spare rows is then grouped by its text.
pub(super) fn is_blurred_by_grouping(data_type: &DataType) -> bool {
    *data_type == INTERVAL || holds(data_type, DataType::is_floating)
}

/// The rows without those that no expression can tell from another. The first so many columns are
/// only `compared`.
pub(super) fn without_copies(rows: LogicalPlan, compared: usize) -> Result<LogicalPlan> {
    let schema = rows.schema().clone();
    let distinct = |rows| LogicalPlan::Distinct(Distinct::All(Arc::new(rows)));
    // A group gives an interval's length in its place, which cannot even be compared with one.
    let needs_text = |at: usize| match schema.field(at).data_type() {
        own if at < compared => *own == INTERVAL,
        own => is_blurred_by_grouping(own),
    };
    if !(0..schema.fields().len()).any(needs_text) {
        return Ok(distinct(rows));
    }
    let cast = |rows, to: Option<&DataType>| {
        let columns = columns_of(&schema).into_iter().enumerate().map(|(at, column)| {
            let to = to.unwrap_or(schema.field(at).data_type());
            if needs_text(at) { scalar::cast(column, to) } else { Ok(column) }
        });
        renamed(columns.collect::<Result<_>>()?, Arc::new(rows), &schema)
    };
    cast(distinct(cast(rows, Some(&DataType::Utf8))?), None)
}

/// An expression as a subquery would have it, in which these columns are the outer query's.
pub(super) fn as_correlated(expr: Expr, outer: &DFSchema) -> Result<Expr> {
    hoist(expr, |part| {
        let Some(column) = part.try_as_col().filter(|it| outer.has_column(it)) else {
            return Ok(None);
        };
        Ok(Some(Expr::OuterReferenceColumn(
            outer.field_from_column(column)?.clone(),
            column.clone(),
        )))
    })
}

/// The inverse of [`as_correlated`].
pub(super) fn as_own(expr: Expr) -> Result<Expr> {
    hoist(expr, |part| match part {
        Expr::OuterReferenceColumn(_, column) => Ok(Some(Expr::Column(column.clone()))),
        _ => Ok(None),
    })
}
