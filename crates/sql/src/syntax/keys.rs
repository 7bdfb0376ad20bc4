//! The keys of `GROUP BY` and `DISTINCT ON`, in the forms that DataFusion would take for constants or
//! for records.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        Distinct, Expr, GroupByExpr, Ident, Select, SelectItem, Value, ValueWithSpan,
    },
};

use super::{ambiguity::may_be_same, columns::is_star, name_of};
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
    if keys.iter().any(|key| matches!(key, Expr::GroupingSets(_))) {
        keys.iter().try_for_each(|key| check_is_no_repeat(key, items))?;
    }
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

/// In PostgreSQL, two output columns with one value can be two keys, of which a set leaves out one.
fn check_is_no_repeat(key: &Expr, items: &[SelectItem]) -> Result<()> {
    let is_called = |item: &SelectItem, name| matches!(item, SelectItem::ExprWithAlias { alias, .. } if name_of(alias) == name_of(name));
    let at = match key {
        Expr::GroupingSets(sets) => {
            return sets.iter().flatten().try_for_each(|key| check_is_no_repeat(key, items));
        }
        Expr::Nested(key) => return check_is_no_repeat(key, items),
        Expr::Identifier(name) => items.iter().position(|item| is_called(item, name)),
        Expr::Value(number) => {
            number.to_string().parse().ok().and_then(|at: usize| at.checked_sub(1))
        }
        _ => None,
    };
    let values = at.and_then(|at| items.get(..=at)).unwrap_or_default().iter();
    let mut values = values.rev().filter_map(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    match values.next().is_some_and(|named| values.any(|earlier| may_be_same(earlier, named))) {
        true => {
            Err(unsupported("a key of grouping sets names an output that repeats an earlier one"))
        }
        false => Ok(()),
    }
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
