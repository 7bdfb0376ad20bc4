//! Which of a query's doubles PostgreSQL would call a `REAL`. Typing does not tell the two apart.
//!
//! A value that is not known to be one counts as a `DOUBLE PRECISION`. A binary `COPY` then refuses four bytes for
//! it, where it would take any four for a `REAL`.

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{Expr, LogicalPlan, TableScan},
};

use super::{
    compare::compares,
    origins::{CHOOSING, FIRST_HANDED_ON, Origin, Root, alternatives, call_in, origins, rewritten},
};
use crate::{
    scalar,
    syntax::{WITH_EACH, WITH_LISTED},
    table_of,
    types::holds,
};

/// Of several alternatives, PostgreSQL takes the greatest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Float {
    #[default]
    Neither,
    Real,
    Double,
}

/// Whether the column at a position of a plan that is not yet typed is a `REAL`.
pub(crate) fn is_real(step: &LogicalPlan, at: usize) -> bool {
    of_column(step, at, Root::of(step)) == Float::Real
}

/// Rounds each `REAL` that is compared with a constant of that type. A column keeps all the digits that it is given,
/// and would not equal the same number as a `REAL`.
pub(super) fn with_rounded_comparisons(plan: LogicalPlan) -> Result<LogicalPlan> {
    let search = plan.apply_with_subqueries(|step| {
        step.apply_expressions(|it| {
            Ok(if casts_to_real(it) {
                TreeNodeRecursion::Stop
            } else {
                TreeNodeRecursion::Continue
            })
        })
    });
    if search? != TreeNodeRecursion::Stop {
        return Ok(plan);
    }
    let whole = plan.clone();
    rewritten(plan, |node, inputs| {
        let (values, others): (Vec<&Expr>, Vec<&Expr>) = match (&node, call_in(&node)) {
            (Expr::BinaryExpr(it), _) if compares(it.op) => {
                (vec![&it.left, &it.right], vec![&it.left, &it.right])
            }
            (Expr::Between(it), _) => {
                (vec![&it.expr, &it.low, &it.high], vec![&it.expr, &it.low, &it.high])
            }
            (Expr::InList(it), _) => (vec![&it.expr], it.list.iter().collect()),
            (_, Some((WITH_LISTED | WITH_EACH, [_, _, value, items @ ..]))) => {
                (vec![value], items.iter().collect())
            }
            _ => return Transformed::no(node),
        };
        let root = Root::of(&whole);
        let is_real_constant = |it: &Expr| {
            !it.any_column_refs() && casts_to_real(it) && of_value(it, None, root) == Float::Real
        };
        if !others.into_iter().any(is_real_constant) {
            return Transformed::no(node);
        }
        let is_stored_real = |value: &&Expr| {
            value.any_column_refs()
                && inputs.iter().any(|&input| of_value(value, Some(input), root) == Float::Real)
        };
        let reals = Vec::from_iter(values.into_iter().filter(is_stored_real));
        let rounded = node.clone().map_children(|part| {
            Ok(match reals.contains(&&part) {
                true => Transformed::yes(scalar::call("float4", vec![part])),
                false => Transformed::no(part),
            })
        });
        rounded.unwrap_or_else(|_| Transformed::no(node.clone()))
    })
}

fn casts_to_real(value: &Expr) -> bool {
    value.exists(|it| Ok(matches!(call_in(it), Some(("float4", _))))).unwrap_or(false)
}

fn of_column(step: &LogicalPlan, at: usize, root: Root) -> Float {
    let Some(origins) = origins(step, at) else { return Float::Double };
    let each = origins.into_iter().map(|origin| match origin {
        Origin::Scanned(scan, at) => of_scanned(scan, at),
        Origin::Computed(value, input) => of_value(value, input, root),
    });
    each.max().unwrap_or_default()
}

fn of_scanned(scan: &TableScan, at: usize) -> Float {
    match scan.projected_schema.field(at).data_type() {
        DataType::Float64 if table_of(scan).is_some_and(|it| !it.spec.rules(at).is_double) => {
            Float::Real
        }
        DataType::Float64 => Float::Double,
        _ => Float::Neither,
    }
}

/// An array counts as its items do.
#[recursive::recursive]
fn of_value(value: &Expr, input: Option<&LogicalPlan>, root: Root) -> Float {
    match value {
        Expr::Column(column) => input
            .and_then(|it| Some(of_column(it, it.schema().maybe_index_of_column(column)?, root)))
            .unwrap_or(Float::Double),
        Expr::OuterReferenceColumn(_, column) => {
            root.judge_outer(column, of_column).unwrap_or(Float::Double)
        }
        Expr::Cast(cast) if holds(cast.field.data_type(), DataType::is_floating) => Float::Double,
        Expr::ScalarSubquery(inner) => of_column(&inner.subquery, 0, root),
        _ if let Some((name, arguments)) = call_in(value) => of_call(name, arguments, input, root),
        _ => alternatives(value)
            .into_iter()
            .map(|it| of_value(it, input, root))
            .max()
            .unwrap_or_default(),
    }
}

fn of_call(name: &str, arguments: &[Expr], input: Option<&LogicalPlan>, root: Root) -> Float {
    let mut each = arguments.iter().map(|it| of_value(it, input, root));
    let found = match name {
        "float4" => Some(Float::Real),
        "cast" => each.next_back(),
        _ if CHOOSING.contains(&name) => each.max(),
        _ if FIRST_HANDED_ON.contains(&name) => each.next(),
        "+" | "-" | "*" | "/" => {
            // A sign has become a product with -1, and a quoted constant takes the type that it meets.
            let has_own_type = |operand: &&Expr| {
                use ScalarValue::{Int64, Null, Utf8};
                !matches!(operand.as_literal(), Some(Int64(Some(-1)) | Utf8(_) | Null))
            };
            let each = arguments.iter().filter(has_own_type).map(|it| of_value(it, input, root));
            each.reduce(|one, other| if one == other { one } else { Float::Double })
        }
        _ => Some(Float::Double),
    };
    found.unwrap_or_default()
}
