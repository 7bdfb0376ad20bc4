//! The keys of `GROUP BY` and `DISTINCT ON`, in the forms that DataFusion would take for constants or
//! for records.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{Distinct, Expr, GroupByExpr, Select, SelectItem, Value, ValueWithSpan},
};

use super::columns::is_star;
use crate::error::{bad_sql, unsupported};

pub(super) fn spell_out(select: &mut Select) -> Result<()> {
    let items = &select.projection;
    if let Some(Distinct::On(keys)) = &mut select.distinct {
        keys.iter_mut().try_for_each(|key| by_position(key, items))?;
    }
    let GroupByExpr::Expressions(keys, _) = &mut select.group_by else { return Ok(()) };
    let listed = std::mem::take(keys).into_iter().flat_map(|key| match key {
        Expr::Tuple(none) if none.is_empty() => vec![Expr::GroupingSets(vec![Vec::new()])],
        Expr::Tuple(several) => several,
        other => vec![other],
    });
    *keys = listed.collect();
    for key in keys {
        if let Expr::GroupingSets(sets) = key {
            sets.iter_mut().flatten().try_for_each(|key| by_position(key, items))?;
        }
    }
    Ok(())
}

/// Replaces a number by the output column's expression.
fn by_position(key: &mut Expr, items: &[SelectItem]) -> Result<()> {
    let Expr::Value(ValueWithSpan { value: Value::Number(digits, _), .. }) = key else {
        return Ok(());
    };
    let upto = digits.parse().ok().filter(|&at| at > 0).and_then(|at: usize| items.get(..at));
    let upto = upto.ok_or_else(|| bad_sql(format!("there is no output column \"{digits}\"")))?;
    match upto.last().filter(|_| !upto.iter().any(is_star)) {
        Some(SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) => {
            *key = expr.clone();
            Ok(())
        }
        _ => Err(unsupported("after a *, a key must be given by name, not by position")),
    }
}
