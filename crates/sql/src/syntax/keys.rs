//! The keys of `GROUP BY` and `DISTINCT ON`, in the forms that DataFusion would take for constants or
//! for records.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        Distinct, Expr, GroupByExpr, Ident, Select, SelectItem, Value, ValueWithSpan,
    },
};

use super::columns::is_star;
use crate::error::{bad_sql, unsupported};

pub(super) fn spell_out(select: &mut Select) -> Result<()> {
    let items = &select.projection;
    if let Some(Distinct::On(keys)) = &mut select.distinct {
        for key in keys {
            // Here a bare name means an output column before it means an input.
            match output_at(key, items)? {
                Some((_, Some(name))) => *key = Expr::Identifier(name.clone()),
                Some((value, None)) => *key = value.clone(),
                None => {}
            }
        }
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
            for key in sets.iter_mut().flatten() {
                if let Some((value, _)) = output_at(key, items)? {
                    *key = value.clone();
                }
            }
        }
    }
    Ok(())
}

/// If a key is a position: the expression of that output column, and the name that it was given.
fn output_at<'a>(
    mut key: &Expr,
    items: &'a [SelectItem],
) -> Result<Option<(&'a Expr, Option<&'a Ident>)>> {
    while let Expr::Nested(inner) = key {
        key = inner;
    }
    let Expr::Value(ValueWithSpan { value: Value::Number(digits, _), .. }) = key else {
        return Ok(None);
    };
    let upto = digits.parse().ok().filter(|&at| at > 0).and_then(|at: usize| items.get(..at));
    let upto = upto.ok_or_else(|| bad_sql(format!("there is no output column \"{digits}\"")))?;
    match upto.last().filter(|_| !upto.iter().any(is_star)) {
        Some(SelectItem::UnnamedExpr(expr)) => Ok(Some((expr, None))),
        Some(SelectItem::ExprWithAlias { expr, alias }) => Ok(Some((expr, Some(alias)))),
        _ => Err(unsupported("after a *, a key must be given by name, not by position")),
    }
}
