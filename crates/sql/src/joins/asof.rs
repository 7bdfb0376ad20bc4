//! `ASOF JOIN`, as a left join to the [first match](super::first_matches) in the order of its `MATCH_CONDITION`.

use std::sync::Arc;

use datafusion::{
    error::Result,
    logical_expr::{
        BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, Operator, Projection, binary_expr, lit,
    },
};

use super::{
    expressions::{
        as_correlated, columns_of, conjuncts, has_subquery, is_correlated, reads_only, substitute,
    },
    first_matches::FirstMatches,
    hidden::Names,
    matching::is_for_comparing,
};
use crate::{
    error::{bad_sql, unsupported},
    subquery::lateral,
    syntax::MATCH_CONDITION,
    typing::{Typer, renamed},
};

/// The same rows as the join, if it was written as an `ASOF JOIN`.
pub(super) fn nearest_match(join: &Join, names: &mut Names) -> Result<Option<LogicalPlan>> {
    let mut on = Vec::from_iter(join.filter.clone().into_iter().flat_map(conjuncts));
    let marked = |it: &Expr| match it {
        Expr::ScalarFunction(call) if call.name() == MATCH_CONDITION => call.args.first().cloned(),
        _ => None,
    };
    let Some(comparison) = on.iter().find_map(marked) else { return Ok(None) };
    on.retain(|it| marked(it).is_none());
    if on.iter().chain([&comparison]).any(has_subquery) {
        return Err(unsupported("the conditions of an \"ASOF\" JOIN cannot have a subquery"));
    } else if lateral(&join.right).is_some() || is_correlated(&LogicalPlan::Join(join.clone())) {
        return Err(unsupported("an \"ASOF\" JOIN cannot read the row of another query"));
    }
    let (left, right) = (join.left.schema(), join.right.schema());
    let (key, op, bound) = operands(comparison, join).ok_or_else(|| {
        bad_sql("\"MATCH_CONDITION\" compares a value of each side of the join by <, <=, > or >=")
    })?;

    if is_for_comparing(&key.get_type(&**right)?) {
        let advice = "cast them to one type";
        return Err(unsupported(format!(
            "the decimals of this \"MATCH_CONDITION\" differ too much; {advice}"
        )));
    }

    let columns = columns_of(right).into_iter().chain([key, lit(true)]);
    let columns = columns.map(|column| column.alias(names.next())).collect();
    let rows = LogicalPlan::Projection(Projection::try_new(columns, join.right.clone())?);
    let mut values = columns_of(rows.schema());
    let key = values.split_off(right.fields().len()).swap_remove(0);
    let is_forward = matches!(op, Operator::Gt | Operator::GtEq);
    let order = Typer::of(rows.schema()).comparable(key.clone())?.sort(is_forward, false);
    let on = on.into_iter().map(|it| substitute(it, right, &values));
    let conditions = on.chain([Ok(binary_expr(key, op, bound))]).map(|it| as_correlated(it?, left));
    let first = FirstMatches::only(rows, conditions.collect::<Result<_>>()?, order, values);
    let joined = first.joined_to(LogicalPlan::clone(&join.left), true, names)?;
    let (joined, values) = joined.expect("it has no subquery, and skips no row");
    renamed([columns_of(left), values].concat(), Arc::new(joined), &join.schema).map(Some)
}

/// A comparison with the right side's value first, and the left side's last.
fn operands(comparison: Expr, join: &Join) -> Option<(Expr, Operator, Expr)> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Gt | GtEq | Lt | LtEq), right }) = comparison
    else {
        return None;
    };
    let is_of = |value: &Expr, side: &LogicalPlan| {
        value.any_column_refs() && reads_only(value, side.schema())
    };
    let mut ways = [(&left, op, &right), (&right, op.swap()?, &left)].into_iter();
    let (key, op, bound) = ways.find(|it| is_of(it.0, &join.right) && is_of(it.2, &join.left))?;
    Some((Expr::clone(key), op, Expr::clone(bound)))
}
